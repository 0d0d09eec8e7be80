"""Every output of a dataset with abandoned data has a warning."""

import json
import re
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from support.harness import HTTP_OPENER, Cluster, wait_until

USER_COUNT = 1000


def test_backup_warns_of_lost_table_rows():
    """`backup` warns of lost table rows.

    Steps: one node, 1,000 events and a user table `crm` with a row for each user. Damage one run file of the table,
    restart, and run `cluster abandon-data --accept-data-loss`, as docs/failures.md prescribes. Back up the dataset,
    restore it under another name, and count by `crm.country`.
    """
    user_count = 1000
    with Cluster(1, node_options=["--flush-interval", "1s"]) as cluster:
        events = "".join(f"u{number},1790000000,click\n" for number in range(user_count))
        rows = "".join(f"u{number},de\n" for number in range(user_count))
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + events)
        )
        cluster.run_checked_command(
            "table", "put", "ads", "crm", cluster.write_file("crm.csv", "user_id,country\n" + rows), "--key", "user_id"
        )
        data_directory = Path(cluster.nodes[0]["data_dir"])
        wait_until(lambda: not any((data_directory / "slices").iterdir()), 60, "the truncation of the log")
        cluster.kill_nodes(0)
        # A store's directory starts with its dataset id, and the table has the higher one.
        run_paths = sorted(
            data_directory.glob("replicas/*/*.run"), key=lambda path: int(path.parent.name.split("-")[0])
        )
        run_path = run_paths[-1]
        run_path.write_bytes(run_path.read_bytes()[:100])
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        cluster.run_checked_command("cluster", "abandon-data", "--accept-data-loss")
        assert cluster.request("GET", "/v1/cluster")[1]["losses"]
        wait_until(lambda: cluster.request("GET", "/v1/cluster")[1]["snapshot"] >= 3, 30, "the snapshot of the loss")
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "queries to resume")

        backup = cluster.run_command("backup", "ads", cluster.directory / "backup")
        if backup.returncode == 0 and not backup.stderr.strip():
            cluster.run_checked_command("restore", "restored", cluster.directory / "backup")
            answer = cluster.query("restored", {"type": "count", "breakdown": ["crm.country"]})[1]
            pytest.fail(
                f"backup printed no warning; the restored dataset gives {answer['rows']}, warnings={answer['warnings']}"
            )


def is_loss_marked(cluster, method, path, body=None):
    request = urllib.request.Request(cluster.urls[0] + path, body and json.dumps(body).encode(), method=method)
    try:
        with HTTP_OPENER.open(request, timeout=30) as response:
            return bool(re.search("warning|lost|loss", f"{response.headers}{response.read()}", re.IGNORECASE))
    except urllib.error.HTTPError:
        return True


def test_flat_results_links_and_audiences_warn_of_lost_events():
    """Flat results, links and audiences warn of lost events.

    Steps: one node with 1,000 users. Damage one run file, restart, and run `cluster abandon-data --accept-data-loss`.
    Then fetch a count as CSV, fetch a report link, and save an audience of all users.
    """
    dataset_path = "/v1/datasets/ads"
    with Cluster(1, node_options=["--flush-interval", "1s"]) as cluster:
        rows = "".join(f"u{index},1790000000,click\n" for index in range(USER_COUNT))
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        )
        assert cluster.request("PUT", f"{dataset_path}/reports/total", {"query": {"type": "count"}})[0] == 200
        link_path = cluster.request("POST", f"{dataset_path}/reports/total/link")[1]["path"]
        data_directory = Path(cluster.nodes[0]["data_dir"])
        wait_until(lambda: not any((data_directory / "slices").iterdir()), 60, "log truncation")
        cluster.kill_nodes(0)
        run_path = min(data_directory.glob("replicas/*/*.run"))
        run_path.write_bytes(run_path.read_bytes()[:100])
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        cluster.run_checked_command("cluster", "abandon-data", "--accept-data-loss")
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "queries to resume")
        answer = cluster.query("ads", {"type": "count"})[1]
        user_count = answer["rows"][0]["users"]
        assert user_count != USER_COUNT and answer["warnings"], answer
        requests = {
            "flat result": ("POST", f"{dataset_path}/query?format=csv", {"type": "count"}),
            "link": ("GET", link_path),
            "audience": ("PUT", f"{dataset_path}/audiences/everybody", {"type": "users"}),
        }
        unmarked = [name for name, request in requests.items() if not is_loss_marked(cluster, *request)]
        assert user_count == USER_COUNT or not unmarked, (
            f"{user_count} of {USER_COUNT} users remain, and these have no warning: {unmarked}"
        )


PATH = "/v1/datasets/ads"
BODY = "user_id,timestamp,event_type\nana,1790000000,click\n"


def stage_load(cluster, event_count):
    path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
    assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", BODY, {"Content-Type": "text/csv"})[0] == 200
    part = {"attempt": 1, "slice_count": 1, "event_count": event_count}
    assert cluster.request("PUT", f"{path}/parts/0", part)[0] == 200
    return path


def has_loss_warning(cluster, sequence):
    status, reply = cluster.query("ads", {"type": "count", "min_snapshot": sequence, "cache": False})
    assert status == 200, reply
    return "abandon" in str(reply.get("warnings"))


def test_refused_commit_does_not_mark_dataset_as_incomplete():
    """A refused commit does not mark the dataset as incomplete.

    Steps: finish a part with the wrong `event_count`, commit with `?incomplete=true`, and abort the load. Then commit a
    valid load with it.
    """
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        path = stage_load(cluster, 2)
        assert cluster.request("POST", f"{path}/commit" + "?incomplete=true")[0] == 409
        assert cluster.request("DELETE", path)[0] == 200
        assert not has_loss_warning(cluster, 0), "the refused commit has marked the dataset as incomplete"
        reply = cluster.request("POST", f"{stage_load(cluster, 1)}/commit?incomplete=true")[1]
        assert has_loss_warning(cluster, reply["sequence"]), "the valid commit has not marked the dataset as incomplete"


def test_restored_dataset_keeps_its_loss_warning():
    """A restored dataset keeps its loss warning.

    Steps: one node. Load events, empty one of its run files, and run `cluster abandon-data`. Back the dataset up,
    restore it under another name, and query the copy.
    """
    with Cluster(1, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        rows = "".join(f"u{number},2026-11-01T12:00:00Z,click\n" for number in range(1000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        cluster.run_checked_command("load", "ads", path)
        data_directory = cluster.directory / cluster.nodes[0]["data_dir"]
        wait_until(lambda: not any((data_directory / "slices").iterdir()), 30, "the truncation of the log")
        cluster.kill_nodes(0)
        min((data_directory / "replicas").glob("*/*.run")).write_bytes(b"")
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        cluster.run_checked_command("cluster", "abandon-data", "--accept-data-loss")
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "an answer")
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        cluster.run_checked_command("restore", "copy", cluster.directory / "backup")
        status, answer = cluster.query("copy", {"type": "count"})
        assert status == 200 and sum(row["events"] for row in answer["rows"]) < 1000, answer
        assert "incomplete" in str(answer.get("warnings")), f"the answer has no warning: {answer}"
