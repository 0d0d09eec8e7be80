"""`status` reports 0 under-replicated partitions while a restarted node still replays the log, so the
documented rolling restart fails queries.

Steps: three nodes. Send 14 million wide events as live batches. Restart one node at a time, on one shared core, and, as
docs/installation.md prescribes, wait after each until `status` shows it `up` and no under-replicated partition. While
the third node is stopped, run `userseq query` with all three URLs. `--control` also waits until the `event_count` of the
restarted node is complete.

Got: `status`, /v1/ready and the metric `under_replicated_partitions` report full health within about a second of each
restart, when the node has less than a tenth of the events. The query fails with partition_unavailable, "the replica has
not applied the snapshot yet", and `status` meanwhile reports 0 unavailable partitions.

Expected: `under_replicated_partitions` stays above 0 until the replicas can answer the published snapshot, and "a client
that is given URLs in several zones sees no failed query".

Cause: crates/cluster/src/status.rs:121 counts a replica as current if `applied_sequence >= state.log_floor`. A restarted
node holds that floor, so the condition is true before it has applied anything.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

EVENT_COUNT = 14_000_000


def send_file(cluster, path):
    def send_once():
        status, body = cluster.request(
            "POST",
            "/v1/datasets/ads/events",
            path.read_bytes(),
            {"Content-Type": "application/vnd.apache.parquet"},
            timeout=120,
        )
        return body["sequence"] if status == 200 else None

    return wait_until(send_once, 120, f"the commit of {path.name}")


def restrict_to_one_core(pid):
    core = min(os.sched_getaffinity(0))
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        try:
            os.sched_setaffinity(int(thread_id), {core})
        except ProcessLookupError:
            pass


def get_healthy_status(cluster, index):
    status, body = cluster.request("GET", "/v1/cluster", index=index)
    is_healthy = (
        status == 200
        and body["under_replicated_partitions"] == 0
        and all(node["state"] == "up" for node in body["nodes"])
        and (not IS_CONTROL or all(node["event_count"] == EVENT_COUNT for node in body["nodes"]))
    )
    return body if is_healthy else None


def case():
    with Cluster(3, node_options=["--memory-limit", "12GiB", "--flush-interval", "10m"], thread_count=1) as cluster:
        events_directory = cluster.directory / "events"
        assert (
            cluster.run_command("generate", events_directory, "--events", EVENT_COUNT, "--shape", "wide").returncode
            == 0
        )
        first_path, *other_paths = sorted(events_directory.iterdir())
        assert cluster.run_command("load", "ads", first_path).returncode == 0
        with ThreadPoolExecutor(2) as executor:
            sequence = max(executor.map(lambda path: send_file(cluster, path), other_paths))
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence}, timeout=90)[0] == 200
        wait_until(
            lambda: all(
                node["event_count"] == EVENT_COUNT for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]
            ),
            60,
            "every node to apply the batches",
        )

        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        *first_indexes, last_index = sorted(range(3), key=lambda index: cluster.urls[index] == leader_url)
        for index in first_indexes:
            cluster.kill_nodes(index)
            cluster.restart_nodes(index)
            restrict_to_one_core(cluster.pids[index])
            status = wait_until(lambda: get_healthy_status(cluster, index), 120, "0 under-replicated partitions")
            print(
                f"node {index} restarted; 0 under-replicated; event counts {[node['event_count'] for node in status['nodes']]}"
            )
        cluster.kill_nodes(last_index)
        result = cluster.run_command("query", "ads", '{"type": "count"}')
        unavailable_count = cluster.request("GET", "/v1/cluster", index=first_indexes[0])[1]["unavailable_partitions"]
        check(result.returncode == 0, f"{result.stderr.strip()}; unavailable_partitions={unavailable_count}")


run_case(case)
