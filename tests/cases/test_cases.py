"""Runs the scripts that reproduce bugs on real clusters. docs/testing.md says how.

Each takes the program as its first argument, and exits with 0 only if Barrow behaves correctly.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
# The scripts have fixed ports, so each gets its own network namespace.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# It is not strict, because some bugs depend on timing.
OPEN_BUG = pytest.mark.xfail(reason="docs/known-issues.md lists it")
SCRIPTS = [
    pytest.param(path, id=path.stem, marks=marks)
    for name, marks in [("open", [OPEN_BUG]), ("passing", [])]
    for path in sorted((DIRECTORY / name).glob("*.py"))
]


@pytest.mark.cases
@pytest.mark.parametrize("script", SCRIPTS)
def test_script_finds_correct_behaviour(script):
    program = Path(os.environ["BARROW_BIN"]).resolve()
    environment = {"PYTHONPATH": str(DIRECTORY / "lib"), "AWS_EC2_METADATA_DISABLED": "true"}
    command = [*NAMESPACE_COMMAND, sys.executable, script, program]
    subprocess.run(command, env=os.environ | environment, check=True)
