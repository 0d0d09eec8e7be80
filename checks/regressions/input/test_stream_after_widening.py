"""A value of standard input depends on the type that its property has when the row arrives."""

import json
import subprocess

import pytest

from support.harness import wait_until

FIRST_ROWS = "user_id,timestamp,event_type,version\nana,2026-11-03,view,\n"


def list_versions(cluster, user_id, min_snapshot=0):
    body = {
        "sql": f"SELECT version FROM ads WHERE user_id = '{user_id}'",
        "variables": {"min_snapshot": str(min_snapshot)},
    }
    return [version for [version] in cluster.request("POST", "/v1/sql", body)[1]["rows"]]


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("version", ["1.10", "12"])
def test_running_ingest_follows_widened_property(cluster, version, has_trigger):
    """The trigger is a load that makes `version` a `string` after the start of `ingest`, and not before it.

    The stream may stop at its next row. Sending it again must then leave one event with the text of its cell.
    """
    cluster.run_checked_command("dataset", "put", "ads", "version=unknown", "--append")
    path = cluster.write_file("nightly.csv", "user_id,timestamp,event_type,version\nben,2026-11-02,view,1.9.2\n")
    if not has_trigger:
        cluster.run_checked_command("load", "ads", path)
    command, last_row = (
        [cluster.binary_path, "ingest", "ads", "--url", cluster.urls[0]],
        f"cho,2026-11-03,view,{version}\n",
    )
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        process.stdin.write(FIRST_ROWS)
        process.stdin.flush()
        wait_until(lambda: list_versions(cluster, "ana"), 30, "the first row")
        if has_trigger:
            cluster.run_checked_command("load", "ads", path)
        process.communicate(last_row, timeout=60)
    commit = json.loads(cluster.run_checked_command("ingest", "ads", input=FIRST_ROWS + last_row).stdout)
    if (versions := list_versions(cluster, "cho", commit["sequence"])) != [version]:
        pytest.fail(f"versions of the events of cho: expected {[version]}, actual {versions}")
