"""Loads of several parts, and their keys."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import Cluster, wait_until

KEY = "2026-11-30"
ROW_COUNT = 1_000_000


def format_csv(version):
    rows = (f"{index},2026-11-30T10:00:00Z,click,{version}\n" for index in range(ROW_COUNT))
    return "user_id,timestamp,event_type,version\n" + "".join(rows)


def test_second_of_two_concurrent_parts_with_one_number_is_refused():
    """The second of two concurrent parts with one number is refused.

    Steps: run `load-add --part 0 stale.csv` and `load-add --part 0 corrected.csv` at the same time, as when a job is
    restarted with a corrected file while its first attempt still runs. Both files have 1,000,000 rows. Then commit.
    """
    versions = ["stale", "corrected"]
    with Cluster() as cluster:
        paths = [cluster.write_file(f"{version}.csv", format_csv(version)) for version in versions]
        result = cluster.run_command("load-begin", "ads", paths[0], "--idempotency-key", "nightly")
        assert result.returncode == 0, result.stderr
        with ThreadPoolExecutor(2) as executor:
            results = list(
                executor.map(
                    lambda path: cluster.run_command("load-add", "ads", "--load", "nightly", "--part", 0, path), paths
                )
            )
        accepted_versions = {version for version, result in zip(versions, results) if result.returncode == 0}
        result = cluster.run_command("load-commit", "ads", "--load", "nightly", "--parts", 1)
        assert result.returncode == 0, result.stderr
        query = {"type": "count", "breakdown": ["version"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        stored_versions = {row["group"][0] for row in answer["rows"]}
        assert stored_versions == accepted_versions, (
            f"load-add exited with 0 for {sorted(accepted_versions)}, but the dataset has only {sorted(stored_versions)}"
        )


def test_load_does_not_commit_open_multipart_load_of_its_key():
    """`load` does not commit an open multipart load of its key.

    Steps: `load-begin --idempotency-key 2026-11-30` for a load of three parts, of which parts 0 and 1 are finished.
    Then run `load other.csv --idempotency-key 2026-11-30`; other.csv has as many rows as part 0.
    """

    def format_csv(event_type):
        rows = (f"user{index},2026-11-30T10:00:00Z,{event_type},{index}\n" for index in range(100))
        return "user_id,timestamp,event_type,event_id\n" + "".join(rows)

    with Cluster() as cluster:
        paths = {name: cluster.write_file(f"{name}.csv", format_csv(name)) for name in ["part0", "part1", "other"]}
        cluster.run_checked_command("load-begin", "ads", paths["part0"], "--idempotency-key", KEY)
        for part in range(2):
            cluster.run_checked_command("load-add", "ads", "--load", KEY, "--part", part, paths[f"part{part}"])
        result = cluster.run_command("load", "ads", paths["other"], "--idempotency-key", KEY)
        query = {"type": "count", "breakdown": ["event_type"]}
        if result.returncode == 0:
            query["min_snapshot"] = json.loads(result.stdout)["sequence"]
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        counts = {row["group"][0]: row["events"] for row in answer["rows"]}
        expected = {"other": 100} if result.returncode == 0 else {}
        assert counts == expected, (
            f"the load of other.csv exited with {result.returncode}; the events by type are "
            f"{counts}, expected {expected}"
        )


def test_load_refuses_key_of_committed_multipart_load():
    """`load` refuses the key of a committed multipart load.

    Steps: commit nightly.csv with `load-begin --idempotency-key 2026-11-30`, `load-add` and `load-commit`. Then run
    `load late.csv --idempotency-key 2026-11-30`.
    """

    def format_csv(event_type, row_count):
        rows = (f"user{index},2026-11-30T10:00:00Z,{event_type},{index}\n" for index in range(row_count))
        return "user_id,timestamp,event_type,event_id\n" + "".join(rows)

    with Cluster() as cluster:
        nightly_path = cluster.write_file("nightly.csv", format_csv("click", 100))
        late_path = cluster.write_file("late.csv", format_csv("purchase", 30))
        cluster.run_checked_command("load-begin", "ads", nightly_path, "--idempotency-key", KEY)
        cluster.run_checked_command("load-add", "ads", "--load", KEY, "--part", 0, nightly_path)
        cluster.run_checked_command("load-commit", "ads", "--load", KEY, "--parts", 1)
        result = cluster.run_command("load", "ads", late_path, "--idempotency-key", KEY)
        if result.returncode != 0:
            return
        query = {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]}
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        event_count = answer["rows"][0]["events"]
        assert event_count == 130, (
            f"the load of late.csv exited with 0 and printed {json.loads(result.stdout)}, "
            f"but the dataset has {event_count} events, expected 130"
        )


def test_load_refuses_key_of_table_load():
    """`load` refuses the key of a table load.

    Steps: put a user table as a bulk load with `Idempotency-Key: 2026-11-30`. Then run `load events.csv
    --idempotency-key 2026-11-30`.
    """
    with Cluster() as cluster:

        def send(method, path, body=None, headers=None):
            status, reply = cluster.request(method, f"/v1/datasets/ads{path}", body, headers)
            assert status == 200, f"{method} {path}: {status} {reply}"
            return reply

        send("PUT", "", {})
        table = {"table": {"name": "accounts", "key": "user_id", "columns": {"plan": "string"}}}
        load_path = f"/loads/{send('POST', '/loads', table, {'Idempotency-Key': KEY})['load_id']}"
        send(
            "PUT",
            f"{load_path}/parts/0/attempts/1/slices/0",
            "user_id,plan\nuser1,free\n",
            {"Content-Type": "text/csv"},
        )
        send("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        send("POST", f"{load_path}/commit")
        rows = "".join(f"user{index},2026-11-30T10:00:00Z,click\n" for index in range(100))
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        result = cluster.run_command("load", "ads", events_path, "--idempotency-key", KEY)
        if result.returncode != 0:
            return
        report = json.loads(result.stdout)
        event_count = send("POST", "/query", {"type": "count", "min_snapshot": report["sequence"]})["stats"][
            "event_count"
        ]
        assert event_count == 100, (
            f"the load exited with 0 and printed {report}, but the dataset has {event_count} of 100 events"
        )


PATH = "/v1/datasets/ads"
PARTS = [[f"user-{index},2026-11-01,click,NULL\n" for index in range(100)], ["ana,2026-11-01,click,de\n"]]


def stage_slice(cluster, load_path, part):
    body = "user_id,timestamp,event_type,country\n" + "".join(PARTS[part])
    path = f"{load_path}/parts/{part}/attempts/1/slices/0"
    wait_until(lambda: cluster.request("PUT", path, body, {"Content-Type": "text/csv"})[0] == 200, 30, "the slice")


def restart_node(cluster, index):
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", f"{PATH}?require_quorum=true", index=index)[0] == 200, 30, "the restart")
    time.sleep(1)


def count_countries(cluster, snapshot, index):
    query = {"type": "count", "breakdown": ["country"], "snapshot": snapshot, "cache": False}
    status, reply = cluster.query("ads", query, index=index)
    return status == 200 and json.dumps([[row["group"][0], row["events"]] for row in reply["rows"]])


def test_repeated_slice_leaves_replicas_equal():
    """A repeated slice leaves the replicas equal.

    Steps: `country` is `unknown`. While one node is down, stage a slice whose countries are `NULL`, and then one with
    `de`, which makes the property a string. Restart the node, and repeat the first request unchanged, as after a lost
    reply. Commit, and query one snapshot with all nodes and with one down.
    """
    with Cluster() as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"country": "unknown"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', PATH + '/loads', {})[1]['load_id']}"
        cluster.kill_nodes(2)
        for part in (0, 1):
            stage_slice(cluster, load_path, part)
        restart_node(cluster, 2)
        stage_slice(cluster, load_path, 0)
        for part, rows in enumerate(PARTS):
            body = {"attempt": 1, "slice_count": 1, "event_count": len(rows)}
            assert cluster.request("PUT", f"{load_path}/parts/{part}", body)[0] == 200
        snapshot = cluster.request("POST", f"{load_path}/commit")[1]["sequence"]
        answers = {wait_until(lambda: count_countries(cluster, snapshot, 0), 30, "an answer")}
        for index in (2, 1):
            cluster.kill_nodes(index)
            answers.add(wait_until(lambda: count_countries(cluster, snapshot, 0), 30, "an answer"))
            restart_node(cluster, index)
        assert len(answers) == 1, f"snapshot {snapshot} has the answers {sorted(answers)}"


def test_short_slice_count_drops_no_rows():
    """A short `slice_count` drops no rows.

    Steps: stage two slices of one row each; finish the part with `slice_count` 1 and `event_count` 2; commit.
    """
    with Cluster() as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        load_path = f"/v1/datasets/ads/loads/{cluster.request('POST', '/v1/datasets/ads/loads', {})[1]['load_id']}"
        for index in (0, 1):
            status, body = cluster.request(
                "PUT",
                f"{load_path}/parts/0/attempts/1/slices/{index}",
                f"user_id,timestamp,event_type\nu{index},2026-11-01T10:00:00Z,click\n",
                {"Content-Type": "text/csv"},
            )
            assert status == 200, body
        status, body = cluster.request(
            "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2}
        )
        if status == 200:
            status, body = cluster.request("POST", f"{load_path}/commit")
        if status != 200:
            assert 400 <= status < 500, f"expected 200 or a 4xx, got {status} {body}"
            return
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[1]["rows"][0]["events"]
        assert event_count == 2, (
            f"the commit acknowledged {body['event_count']} events, and the dataset has {event_count}"
        )
