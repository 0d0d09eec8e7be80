"""A value of standard input depends on the type that its property has when the row arrives."""

import subprocess

import pytest

from support.harness import wait_until

XFAIL = pytest.mark.xfail(raises=pytest.fail.Exception, reason="ingest reads the schema once")
HEADER = "user_id,timestamp,event_type,event_id,version\n"


def list_versions(cluster, user_id):
    sql = f"SELECT version FROM ads WHERE user_id = '{user_id}'"
    return [version for [version] in cluster.request("POST", "/v1/sql", {"sql": sql})[1]["rows"]]


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=XFAIL), False])
def test_running_ingest_keeps_text_of_widened_property(cluster, has_trigger):
    """The trigger is that `version` becomes a `string` after the start of `ingest`. It may stop instead of storing 1.1."""
    cluster.run_checked_command("load", "ads", cluster.write_file("first.csv", f"{HEADER}ana,2026-11-01,view,1,\n"))
    path = cluster.write_file("nightly.csv", f"{HEADER}ben,2026-11-02,view,2,1.9.2\n")
    if not has_trigger:
        cluster.run_checked_command("load", "ads", path)
    command = [cluster.binary_path, "ingest", "ads", "--url", cluster.urls[0]]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        process.stdin.write(f"{HEADER}cho,2026-11-03,view,3,\n")
        process.stdin.flush()
        wait_until(lambda: list_versions(cluster, "cho"), 30, "the first row")
        if has_trigger:
            cluster.run_checked_command("load", "ads", path)
        process.communicate("dan,2026-11-03,view,4,1.10\n", timeout=60)
    if (versions := list_versions(cluster, "dan")) != (["1.10"] if process.returncode == 0 else []):
        pytest.fail(f"version of dan: expected '1.10', actual {versions}; exit code {process.returncode}")
