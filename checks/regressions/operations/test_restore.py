"""A restore gives the answers of its snapshot, and overwrites nothing."""

import json
import subprocess
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest
import userseq

from support.history_cluster import NamespaceCluster
from support.isolated_node import cut_off_follower


def list_names(cluster, collection):
    status, body = cluster.request("GET", f"/v1/datasets/ads/{collection}")
    assert status == 200, body
    return [entry["name"] for entry in body[collection]]


def test_failed_restore_leaves_no_tables_for_another_restore(cluster):
    """A failed restore leaves no tables for another restore.

    Steps: back up a dataset (Sunday). Save an audience and a report, and back it up again (Monday). Damage the events'
    file of Monday's backup. `restore` of Monday fails on the checksum. Restore Sunday's backup under the same name.
    """
    content = "user_id,timestamp,event_type\na,2026-11-01T10:00:00Z,click\nb,2026-11-01T10:00:00Z,click\n"
    sunday_directory, monday_directory = cluster.directory / "sunday", cluster.directory / "monday"
    cluster.run_checked_command("load", "source", cluster.write_file("events.csv", content))
    cluster.run_checked_command("backup", "source", sunday_directory)
    cluster.run_checked_command("audience", "save", "source", "clickers", '{"type": "users"}')
    assert cluster.request("PUT", "/v1/datasets/source/reports/total", {"query": {"type": "count"}})[0] == 200
    cluster.run_checked_command("backup", "source", monday_directory)
    part_path = next(monday_directory.glob("part-*"))
    part_path.write_bytes(part_path.read_bytes()[:-1])
    assert "SHA-256" in cluster.run_command("restore", "ads", monday_directory).stderr
    result = cluster.run_command("restore", "ads", sunday_directory)
    if result.returncode != 0:
        return
    names = list_names(cluster, "tables") + list_names(cluster, "reports")
    assert not names, f"the restore of a backup without tables and reports succeeds, and the dataset has {names}"


ROW_COUNT = 100


def write_purchases(cluster, revenue):
    rows = "".join(f"u{number},2026-11-01T10:00:00Z,purchase,e{number},{revenue}\n" for number in range(ROW_COUNT))
    return cluster.write_file(f"revenue-{revenue}.csv", "user_id,timestamp,event_type,event_id,revenue\n" + rows)


def test_repeated_restore_does_not_overwrite_loaded_events(cluster):
    """A repeated restore does not overwrite loaded events.

    Steps: back up 100 purchases with revenue 1 in two files. Move the second file away, as in an unfinished copy of the
    backup; `restore` stages the first and fails. Load the same purchases with the corrected revenue 5, which is
    acknowledged. Put the file back and repeat `restore`.
    """
    backup_directory = cluster.directory / "backup"
    cluster.run_checked_command("load", "source", write_purchases(cluster, 1))
    cluster.run_checked_command("backup", "source", backup_directory, "--file-events", ROW_COUNT // 2)
    part_path = max(backup_directory.glob("part-*"))
    moved_path = part_path.rename(cluster.directory / "moved")
    assert cluster.run_command("restore", "ads", backup_directory, "--threads", 1).returncode != 0
    moved_path.rename(part_path)
    cluster.run_checked_command("load", "ads", write_purchases(cluster, 5))
    result = cluster.run_command("restore", "ads", backup_directory)
    status, body = cluster.query("ads", {"type": "count", "sum": "revenue"})
    assert status == 200, body
    revenue = body["rows"][0]["sum"]
    assert result.returncode != 0 and revenue == 5 * ROW_COUNT, (
        f"restore exits with {result.returncode} and the revenue is {revenue}, expected a refusal and 500"
    )


def test_restore_into_emptied_dataset_has_complete_until_of_its_backup(cluster):
    """A restore into an emptied dataset has the `complete_until` of its backup.

    Steps: load an event of March 1 and back the dataset up. Load events of March 2 and 9, delete all events with `erase
    --before`, and restore the backup into the same, now empty dataset.
    """
    header = "user_id,timestamp,event_type\n"
    query = {"type": "retention", "start": {"event": "visit"}, "return": {"event": "visit"}, "periods": 3}

    def run_command(*arguments):
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr

    def get_answer():
        status, reply = cluster.query("ads", query)
        assert status == 200, reply
        return {name: reply[name] for name in ("complete_until", "rows")}

    run_command("load", "ads", cluster.write_file("first.csv", header + "ana,2026-03-01,visit\n"))
    expected_answer = get_answer()
    run_command("backup", "ads", cluster.directory / "backup")
    later_rows = "ana,2026-03-02,visit\nana,2026-03-09,visit\n"
    run_command("load", "ads", cluster.write_file("later.csv", header + later_rows))
    run_command("erase", "ads", "--before", "2026-04-01T00:00:00Z", "--yes")
    result = cluster.run_command("restore", "ads", cluster.directory / "backup")
    if result.returncode != 0:
        assert "restore into a new" in result.stderr, result.stderr
        return
    answer = get_answer()
    assert answer == expected_answer, f"the restored dataset answers {answer}, expected {expected_answer}"


def get_answer(cluster, dataset_name, query):
    status, body = cluster.query(dataset_name, query)
    assert status == 200, body
    return {"complete_until": body["complete_until"], "rows": body["rows"]}


def test_restore_keeps_complete_until_after_latest_event_was_deleted(cluster):
    """A restore keeps `complete_until` after the latest event was deleted.

    Steps: load clicks of 2026-11-01, 2026-11-02 and, for user z only, 2026-11-20. Erase user z. Back up, and restore
    under another name. Run one retention query and one daily count on both datasets.
    """
    events = [("a", "2026-11-01"), ("a", "2026-11-02"), ("b", "2026-11-01"), ("z", "2026-11-20")]
    queries = [
        {
            "type": "retention",
            "start": {"event": "click"},
            "return": {"event": "click"},
            "periods": 7,
            "to": "2026-11-02",
        },
        {"type": "count", "interval": "day", "to": "2026-11-10"},
    ]
    rows = "".join(f"{user_id},{date}T10:00:00Z,click\n" for user_id, date in events)
    cluster.run_checked_command(
        "load", "source", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
    )
    sequence = json.loads(cluster.run_checked_command("erase", "source", "z", "--yes").stdout)["sequence"]
    assert cluster.query("source", {"type": "count", "min_snapshot": sequence})[0] == 200
    cluster.run_checked_command("backup", "source", cluster.directory / "backup")
    cluster.run_checked_command("restore", "restored", cluster.directory / "backup")
    for query in queries:
        expected, actual = (get_answer(cluster, name, query) for name in ("source", "restored"))
        assert actual == expected, f"{query['type']}: the restored dataset gives {actual}, expected {expected}"


def test_restore_refuses_another_table_of_same_name(cluster):
    """A restore refuses another table of the same name.

    Steps:
    1. Back up a dataset with the table `geo`, which has the column `city`.
    2. Give a second dataset, which has no events, its own table `geo` with the column `budget`.
    3. Restore the backup into the second dataset.
    """
    client, path = userseq.Client(cluster.urls), cluster.directory / "backup"
    client.load("ads", pa.table({"user_id": ["ana"], "timestamp": ["2026-11-01T10:00:00Z"], "event_type": ["click"]}))
    client.put_table("ads", "geo", pa.table({"user_id": ["ana"], "city": ["Oslo"]}), key="user_id")
    client.query("ads", {"type": "count"})  # Waits until the table is visible.
    cluster.run_checked_command("backup", "ads", path)
    client.put_dataset("other", {})
    table_name = "geo"
    client.put_table("other", table_name, pa.table({"user_id": ["ben"], "budget": [7]}), key="user_id")
    process = cluster.run_command("restore", "other", path)
    columns = {table.name: list(table.columns) for table in client.list_tables("other")}
    assert columns[table_name] == ["budget"], f"restore exited with {process.returncode}; the tables are {columns}"


def run_command(cluster, nodes, *arguments):
    urls = ",".join(node.address for node in nodes)
    argv = [cluster.binary_path, *map(str, arguments), "--url", urls]
    return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)


def run_checked_command(cluster, nodes, *arguments):
    result = run_command(cluster, nodes, *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.usefixtures("private_namespaces")
def test_restore_through_isolated_node_does_not_overwrite_events():
    """A restore through an isolated node does not overwrite events.

    Steps: three nodes in private namespaces. Back up a purchase with revenue 1, and create the empty dataset `ads`. Cut
    one follower off from its peers; clients still reach it. Load the same purchase with revenue 5 into `ads` through
    the others. Run `restore ads` with all three URLs, that node's first.
    """
    content = "user_id,timestamp,event_type,event_id,revenue\nalice,2026-11-01T10:00:00Z,purchase,e1,1\n"
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        events_path, backup_directory = Path(directory, "events.csv"), Path(directory, "backup")
        events_path.write_text(content)
        run_checked_command(cluster, cluster.nodes, "load", "source", events_path)
        run_checked_command(cluster, cluster.nodes, "backup", "source", backup_directory)
        definition = {"properties": {"revenue": "integer"}}
        assert cluster.nodes[0].send_request("PUT", "/v1/datasets/ads", definition)[0] == 200
        cut_node, other_nodes = cut_off_follower(cluster)
        events_path.write_text(content.replace(",1\n", ",5\n"))
        run_checked_command(cluster, other_nodes, "load", "ads", events_path)
        nodes = [cut_node, *other_nodes]
        result = run_command(cluster, nodes, "restore", "ads", backup_directory)
        query = {"type": "count", "sum": "revenue"}
        revenue = other_nodes[0].send_request("POST", "/v1/datasets/ads/query", query)[1]["rows"][0]["sum"]
        assert result.returncode != 0 and revenue == 5, (
            f"restore exits with {result.returncode} and the revenue is {revenue}, expected a refusal and 5"
        )


def test_resumed_restore_does_not_omit_dropped_table(cluster):
    """A resumed restore does not omit a dropped table.

    Steps: back up a dataset with a lookup table. Restore it while the file of its events is missing, which fails after
    the table is stored. Drop that table, put the file back and repeat the command.
    """

    def run_command(*arguments):
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr

    def put_table(dataset_name, label):
        path = cluster.write_file("table.csv", f"campaign,label\nspring,{label}\n")
        run_command("table", "put", dataset_name, "campaigns", path, "--key", "campaign")

    events = "user_id,timestamp,event_type,campaign\nana,1790000000,click,spring\n"
    run_command("load", "ads", cluster.write_file("events.csv", events))
    put_table("ads", "expected")
    backup_directory = cluster.directory / "backup"
    run_command("backup", "ads", backup_directory)
    part_path = next(backup_directory.glob("part-*"))
    failures = []
    for dataset_name in ("dropped", "replaced"):
        moved_path = part_path.rename(cluster.directory / "moved-part")
        assert cluster.run_command("restore", dataset_name, backup_directory).returncode != 0
        moved_path.rename(part_path)
        if dataset_name == "dropped":
            assert cluster.request("DELETE", "/v1/datasets/dropped/tables/campaigns")[0] == 200
        else:
            put_table(dataset_name, "other")
        result = cluster.run_command("restore", dataset_name, backup_directory)
        if result.returncode != 0:
            assert "campaigns" in result.stderr, result.stderr
            continue
        status, reply = cluster.query(dataset_name, {"type": "count", "breakdown": ["campaigns.label"]})
        if status != 200 or [row["group"] for row in reply["rows"]] != [["expected"]]:
            failures.append(f"{dataset_name}: {status} {reply.get('rows', reply)}, stderr {result.stderr!r}")
    assert not failures, f"restore succeeded, but the answers differ from the backup: {failures}"
