"""The `lab` fixture: one shop under `nestgate lab up`."""

import os
from pathlib import Path

import pytest
from lab_topology import Lab

TESTS_DIRECTORY = Path(__file__).parent
NESTGATE = os.environ.get("NESTGATE_BINARY", TESTS_DIRECTORY.parent / "target/debug/nestgate")


@pytest.fixture
def lab(tmp_path):
    with Lab(Path(NESTGATE), tmp_path) as lab:
        lab.start_topology(TESTS_DIRECTORY / "one-shop.toml")
        yield lab
