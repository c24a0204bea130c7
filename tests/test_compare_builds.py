"""The benchmark cases against their scenario files."""

import tomllib

import pytest
from compare_builds import CASES, HUB_SHARE, REPOSITORY, find_check, scale_shops


@pytest.mark.parametrize("name", CASES)
def test_scenario_has_the_checks_of_its_case(name):
    checks = tomllib.loads((REPOSITORY / CASES[name].scenario).read_text())["check"]
    for fields in CASES[name].checks.values():
        assert find_check({"checks": checks}, fields)["metric"] == fields["metric"]


def test_scaling_changes_shops_and_payload_but_not_connectors():
    scenario = tomllib.loads(scale_shops((REPOSITORY / HUB_SHARE).read_text(), 0.2))
    assert [group["count"] for group in scenario["shops"]] == [4, 46, 20]
    assert scenario["connectors"]["count"] == 2
    assert (
        find_check({"checks": scenario["check"]}, {"metric": "payload_total_gbit"})["min"] == 0.66
    )
