"""A recorded history of requests and replies under faults agrees with an independent model."""

import subprocess
import sys

import pytest


@pytest.mark.extended
def test_history_has_no_violation(pytestconfig, tmp_path):
    options = [
        "--duration",
        "60",
        "--fault-seconds",
        "8",
        "--faults",
        "kill,pause,cut_zone",
        "--output-directory",
        tmp_path,
    ]
    subprocess.run([sys.executable, "-m", "support.history_check", *options], cwd=pytestconfig.rootpath, check=True)
