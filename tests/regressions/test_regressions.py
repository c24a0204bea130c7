"""Runs the regression cases in parallel, with one test for each. README.md describes them."""

import os
import re
import tomllib
from pathlib import Path

import pytest
from conftest import NESTGATE
from run_cases import DIRECTORY, find_cases, start_cases

MARKS = tomllib.loads((DIRECTORY / "marks.toml").read_text())
OPEN_CASES = {*MARKS["open"], *MARKS["open_intermittent"]}
IS_MACHINE_IDLE = "NESTGATE_TEST_TIMING" in os.environ


class FailVerdictError(Exception):
    """A case has shown its bug. No other error counts as an expected failure."""


def is_skipped(name):
    return name in MARKS["idle_machine"] and not IS_MACHINE_IDLE


def build_parameter(name):
    marks = [pytest.mark.skipif(is_skipped(name), reason="needs NESTGATE_TEST_TIMING=1")]
    if name in OPEN_CASES:
        is_strict = name in MARKS["open"]
        marks += [pytest.mark.xfail(raises=FailVerdictError, strict=is_strict, reason="open bug")]
    return pytest.param(name, marks=marks, id=name)


@pytest.fixture(scope="module")
def results(request):
    """Starts the selected cases. It ends after them, so that no other test runs beside them."""
    items = (item for item in request.session.items if item.originalname == "test_case")
    names = [item.callspec.params["name"] for item in items]
    names.sort(key=lambda name: name not in MARKS["slow"])
    futures = start_cases([it for it in names if not is_skipped(it)], Path(NESTGATE).absolute())
    yield futures
    for future in futures.values():
        future.exception()


@pytest.mark.parametrize("name", [build_parameter(name) for name in find_cases()])
def test_case(results, name):
    result = results[name].result()
    print(result.output)
    if result.verdict == "FAIL":
        raise FailVerdictError(result.figure)
    assert result.verdict == "PASS", result.figure


def test_marks_name_existing_cases():
    assert len(find_cases()) == len(list(DIRECTORY.glob("cases/*.py"))), "two cases share a name"
    assert {name for names in MARKS.values() for name in names} - find_cases().keys() == set()


def test_known_issues_name_exactly_the_open_cases():
    readme = (DIRECTORY.parents[1] / "README.md").read_text()
    known_issues = readme.split("\n## Known issues\n")[1].split("\n## ")[0]
    assert set(re.findall(r"`([a-z]+-\d+)`", known_issues)) & find_cases().keys() == OPEN_CASES
