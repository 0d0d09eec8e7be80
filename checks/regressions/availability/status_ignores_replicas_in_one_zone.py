"""After a zone has returned, `status` reports 0 under-replicated partitions while each still has two replicas,
and the catalog two voters, in one other zone. Stopping that zone stops all writes.

Steps: six nodes in three zones, 800,000 events, and `--repair-rate 200KB`, so that moves last as they do for a large
dataset. Kill zone c, remove its nodes with `remove-node`, and start them again with empty directories. (With
`--wait-for-repair` they are not removed, but stay down until the automatic repair after five minutes, and return with their
disks.) Wait until `status` shows six nodes `up` and no under-replicated partition. Stop the zone that has the most voters,
and run `userseq ingest` with all URLs. `--control` also waits until every partition has its replicas in three zones.

Got: `status` is clean within a second of the zone's return, when that zone stores nothing. The batch then fails with
"did not answer" after 20 s of retries, because the catalog has no quorum.

Expected: the batch commits. docs/guarantees.md: loads and queries continue with a whole zone lost, also while nodes join,
and "a node that returns counts as lost until `under_replicated_partitions` is 0".

Cause: `collect_status` (crates/cluster/src/status.rs:101) counts replicas without regard to their zones or to pending
moves, and `are_voters_anchored` (crates/catalog/src/state/anchors.rs:18) accepts an anchor with two replicas in one zone.
"""

import collections
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

ZONE_C_INDEXES = (2, 5)


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def list_replica_zones(cluster):
    partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
    return [
        "".join(sorted("abc"[cluster.urls.index(url) % 3] for url in partition["replicas"])) for partition in partitions
    ]


def get_healthy_status(cluster):
    status, body = cluster.request("GET", "/v1/cluster")
    is_healthy = (
        status == 200
        and body["under_replicated_partitions"] == 0
        and body["lag_seconds"] < 3
        and [node["state"] for node in body["nodes"]] == ["up"] * 6
        and (not IS_CONTROL or set(list_replica_zones(cluster)) == {"abc"})
    )
    return body if is_healthy else None


def case():
    with Cluster(6, node_options=["--repair-rate", "200KB", "--flush-interval", "2s"], thread_count=1) as cluster:
        run_checked_command(cluster, "generate", cluster.directory / "events", "--events", "8e5")
        run_checked_command(cluster, "load", "ads", cluster.directory / "events")
        slices_directory = Path(cluster.nodes[0]["data_dir"]) / "slices"
        wait_until(lambda: not any(slices_directory.iterdir()), 60, "the truncation of the log")
        cluster.kill_nodes(*ZONE_C_INDEXES)
        if "--wait-for-repair" in sys.argv:
            wait_until(lambda: not any("c" in zones for zones in list_replica_zones(cluster)), 480, "the repair")
        else:
            with ThreadPoolExecutor(2) as executor:
                list(
                    executor.map(
                        lambda index: run_checked_command(cluster, "cluster", "remove-node", cluster.urls[index]),
                        ZONE_C_INDEXES,
                    )
                )
            for index in ZONE_C_INDEXES:
                shutil.rmtree(cluster.nodes[index]["data_dir"])
        wait_until(
            lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 120, "the repair"
        )
        cluster.restart_nodes(*ZONE_C_INDEXES)
        status = wait_until(lambda: get_healthy_status(cluster), 120, "0 under-replicated partitions")
        replica_zones = collections.Counter(list_replica_zones(cluster))
        voter_zones = collections.Counter(node["zone"] for node in status["nodes"] if node["voter"])
        zone = voter_zones.most_common(1)[0][0]
        cluster.kill_nodes(*(index for index, node in enumerate(cluster.nodes) if node["zone"] == zone))
        path = cluster.write_file("batch.csv", "user_id,timestamp,event_type\na,1790000000,click\n")
        result = cluster.run_command("ingest", "ads", path, "--retry-timeout", "20s")
        check(
            result.returncode == 0,
            f"status was clean with the replica zones {dict(replica_zones)} and the voters "
            f"{dict(voter_zones)}; without {zone}: {result.stderr.strip()[:200]}",
        )


run_case(case)
