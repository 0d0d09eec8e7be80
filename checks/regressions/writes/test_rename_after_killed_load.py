"""A property can be renamed once no command writes to its dataset."""

import subprocess

import pytest

from support.harness import wait_until


@pytest.mark.parametrize("has_trigger", [True, False])
def test_rename_follows_end_of_load_command(cluster, has_trigger):
    """Steps: end a load that waits for its input, and rename a property. The trigger is that SIGKILL ends it."""
    cluster.run_checked_command("dataset", "put", "ads", "campaign=string")
    # A replacement begins its load before it reads its input.
    options = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes", "--url", cluster.urls[0]]
    with subprocess.Popen([cluster.binary_path, "load", "ads", "-", *options], stdin=subprocess.PIPE) as process:
        wait_until(lambda: cluster.request("GET", "/v1/datasets/ads/loads")[1]["loads"], 60, "the start of the load")
        if has_trigger:
            process.kill()
        else:
            process.communicate(b"user_id,timestamp,event_type\nana,2026-11-01,click\n", timeout=60)
        assert (process.wait(60) != 0) == has_trigger
    result = cluster.run_command("dataset", "rename-property", "ads", "campaign", "promotion")
    if result.returncode != 0:
        assert "is open" in result.stderr, result.stderr
        pytest.fail(result.stderr)
