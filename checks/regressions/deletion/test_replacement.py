"""Loads that replace a time range."""

import json
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from support.harness import Cluster, wait_until
from support.history_cluster import NamespaceCluster

HEADER = "user_id,timestamp,event_type\n"
EVENT_COUNT = 1000


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_dry_run_of_replacement_does_not_count_stale_snapshot():
    """The dry run of a replacement does not count a stale snapshot.

    Steps: three nodes in private namespaces. One follower is cut off from its peers; clients still reach it. 1,000
    events are committed through the leader and become visible. `erase --from --to --dry-run` and `load --replace-from
    --dry-run` run with all three URLs, that node's first.
    """
    dataset_path = "/v1/datasets/ads"
    cut_seconds = 12
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        leader = cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node is not leader)
        other_nodes = [node for node in cluster.nodes if node is not cut_node]
        urls = ",".join(node.address for node in [cut_node, *other_nodes])

        def run_command(*arguments):
            argv = [cluster.binary_path, *arguments, "--url", urls, "--format", "json"]
            return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)

        def count_events(node, sequence):
            query = {"type": "count", "min_snapshot": sequence}
            return node.send_request("POST", f"{dataset_path}/query", query, timeout=70)[1]["rows"][0]["events"]

        assert leader.send_request("PUT", dataset_path, {})[0] == 200
        wait_until(lambda: cut_node.send_request("GET", dataset_path)[0] == 200, 30, "the dataset")
        assert count_events(cut_node, 0) == 0
        cluster.set_rules(
            cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
        )
        time.sleep(cut_seconds)
        body = HEADER + "".join(f"{index},2026-11-02T10:00:00Z,click\n" for index in range(EVENT_COUNT))
        status, reply, _ = leader.send_request("POST", f"{dataset_path}/events", body, {"Content-Type": "text/csv"})
        assert status == 200, reply
        assert all(count_events(node, reply["sequence"]) == EVENT_COUNT for node in other_nodes)

        path = Path(directory, "day.csv")
        path.write_text(HEADER + "ana,2026-11-02T10:00:00Z,click\n")
        erasure = ["erase", "ads", "--from", "2026-11-02", "--to", "2026-11-03"]
        replacement = ["load", "ads", path, "--replace-from", "2026-11-02", "--replace-to", "2026-11-03"]
        wrong_counts = {}
        for arguments in (erasure, replacement):
            result = run_command(*arguments, "--dry-run")
            if result.returncode == 0 and not result.stderr:
                event_count = json.loads(result.stdout)["deleted_event_count"]
                if event_count != EVENT_COUNT:
                    wrong_counts[arguments[0]] = event_count
        if wrong_counts:
            result = run_command(*erasure, "--yes")
            assert result.returncode == 0, result.stderr
            deleted_count = EVENT_COUNT - count_events(leader, json.loads(result.stdout)["sequence"])
            pytest.fail(f"the dry runs printed {wrong_counts} without a warning, and `erase` deleted {deleted_count}")


def test_range_bound_with_zone_name_is_applied_or_refused():
    """A range bound with a zone name is applied or refused.

    Steps: ana clicks at 23:30 UTC on November 1, which is November 2 in Berlin. `erase --to
    '2026-11-02T00:00[Europe/Berlin]'` runs. The `from` and `to` of a query, an export and a replacement use the same
    parser.
    """
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01T23:30:00Z,click\n")
        cluster.run_checked_command("load", "ads", path)
        bound = ["2026-11-02T00:00[Europe/Berlin]"]
        result = cluster.run_command("erase", "ads", "--yes", "--to", *bound)
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 1, f"exit status {result.returncode}, and the event after the bound is deleted"


def send_event(cluster, user_id):
    body = f"{HEADER}{user_id},2026-11-02T11:00:00Z,{user_id}\n"
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


def test_replacement_keeps_events_that_are_acknowledged_while_it_reads_its_input():
    """A replacement keeps events that are acknowledged while it reads its input.

    Steps, without a fault: start `producer | userseq load ads - --replace-from 2026-11-02 --replace-to 2026-11-03
    --yes`. The producer stands for a warehouse export. Once the command has read its first megabyte, the live feed
    sends a new late event of that day and gets 200. Then the producer ends.
    """
    corrected_row_count = 40_000
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        send_event(cluster, "old")
        argv = [
            cluster.binary_path,
            "load",
            "ads",
            "-",
            "--replace-from",
            "2026-11-02",
            "--replace-to",
            "2026-11-03",
            "--yes",
            "--url",
            cluster.urls[0],
        ]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as loader:
            # The rows exceed the pipe's buffer, so the write returns only once the command is reading them.
            rows = (f"user{index},2026-11-02T10:00:00Z,corrected\n" for index in range(corrected_row_count))
            loader.stdin.write(HEADER + "".join(rows))
            loader.stdin.flush()
            send_event(cluster, "late")
        assert loader.returncode == 0, loader.returncode
        # This request waits until every acknowledged commit is visible.
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        status, answer = cluster.query("ads", {"type": "count", "breakdown": ["event_type"], "min_snapshot": snapshot})
        assert status == 200, answer
        counts = {row["group"][0]: row["events"] for row in answer["rows"]}
        expected = {"corrected": corrected_row_count, "late": 1}
        assert counts == expected, f"the events by type are {counts}, expected {expected}"


def format_csv(version):
    rows = (f"user{index},2026-11-02T10:00:00Z,purchase,{version}\n" for index in range(100))
    return "user_id,timestamp,event_type,version\n" + "".join(rows)


def test_aborted_replacement_does_not_commit_as_plain_load():
    """An aborted replacement does not commit as a plain load.

    Steps: load 100 events of 2026-11-02. Run `load-begin --replace-from 2026-11-02 --replace-to 2026-11-03`. Discard
    that load with `load-abort`; the idle timeout of one hour leaves the same catalog state. Run `load-add` with the 100
    corrected events and `load-commit --parts 1`.
    """
    with Cluster() as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("old.csv", format_csv("old")))
        corrected_path = cluster.write_file("corrected.csv", format_csv("corrected"))
        cluster.run_checked_command(
            "load-begin",
            "ads",
            "--idempotency-key",
            "fix",
            "--yes",
            "--replace-from",
            "2026-11-02",
            "--replace-to",
            "2026-11-03",
        )
        cluster.run_checked_command("load-abort", "ads", "--load", "fix")
        if cluster.run_command("load-add", "ads", "--load", "fix", "--part", 0, corrected_path).returncode != 0:
            return
        result = cluster.run_command("load-commit", "ads", "--load", "fix", "--parts", 1)
        if result.returncode != 0:
            return
        query = {"type": "count", "breakdown": ["version"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        counts = {row["group"][0]: row["events"] for row in answer["rows"]}
        assert counts == {"corrected": 100}, f"load-commit exited with 0, and the events by version are {counts}"


def measure_replica_bytes(cluster):
    byte_count = 0
    for path in cluster.directory.glob("cluster/node-0/replicas/*/*.run"):
        try:
            byte_count += path.stat().st_size
        except FileNotFoundError:
            continue
    return byte_count


@pytest.mark.extended
def test_open_replacement_does_not_multiply_disk_use():
    """An open replacement does not multiply disk use.

    Steps: load 200,000 events and run `load-begin --replace-from`, as a multi-machine correction does, or as a killed
    `load` leaves it for an hour. Erase one user per second for 60 s, and wait for longer than `--snapshot-retention`.
    """
    event_count = 200_000
    erasure_count = 60
    max_size_ratio = 5
    with Cluster(node_options=["--flush-interval", "2s", "--snapshot-retention", "2s"]) as cluster:
        rows = "".join(f"user{index % 20_000},{1793613600 + index},click,{index}\n" for index in range(event_count))
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
        )
        initial_bytes = measure_replica_bytes(cluster)
        replacement = ["--replace-from", "2026-11-02", "--replace-to", "2026-11-03", "--yes"]
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "correction", *replacement)
        for index in range(erasure_count):
            status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": [f"user{index}"]})
            assert status == 200, reply
            time.sleep(1)
        time.sleep(25)
        size_ratio = measure_replica_bytes(cluster) / initial_bytes
        assert size_ratio <= max_size_ratio, (
            f"the runs of node 0 take {size_ratio:.1f} times their initial {initial_bytes} bytes"
        )
