"""`cluster init` on an emptied node founds a second cluster although its --join addresses do not answer.

Steps: three nodes, each with all three addresses in --join. Load 100 events. Stop all nodes and empty the disk of node 0,
which is within the fault model. Start node 0 and repeat `cluster init`, as a provisioning script does. Start the other two.
Load 100 more events through a client that has all three URLs. If nodes 1 and 2 stay unready, apply the documented remedy:
start the awaited node with an empty disk. `--control` repeats `cluster init` after the other two nodes have started.

Got: `init` exits with 0 and founds a one-node cluster. Nodes 1 and 2 wait for node 0 forever. The second load is
acknowledged on one copy, and the client's count is 100 instead of 200, with status 200. The remedy then deletes that load.
Expected: `init` is refused or changes nothing ("`cluster init` on an existing cluster changes nothing"), and the count is 200.

Cause: `found_cluster` (crates/catalog/src/join.rs:59) treats `DiscoveryError::NotFound(failures)` as "no cluster exists"
even if `failures` lists unreachable seeds. `describe_missing_cluster` in the same file makes that distinction for its advice.
"""

import json
import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 100


def load_events(cluster, event_type):
    rows = "".join(f"u{number},1790000000,{event_type}\n" for number in range(EVENT_COUNT))
    result = cluster.run_command(
        "load", "ads", cluster.write_file(f"{event_type}.csv", "user_id,timestamp,event_type\n" + rows)
    )
    assert result.returncode == 0, result.stderr


def count_events(cluster):
    query = json.dumps({"type": "count", "breakdown": ["event_type"]})
    result = cluster.run_command("query", "ads", query, "--format", "json", "--retry-timeout", "30s")
    assert result.returncode == 0, result.stderr
    return {row["group"][0]: row["events"] for row in json.loads(result.stdout)["rows"]}


def start_node(cluster, index):
    cluster.start_node(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] != 0, 30, f"node {index} to listen")


def empty_disk(cluster, index):
    shutil.rmtree(cluster.get_data_directory(index))
    start_node(cluster, index)


def case():
    with ManualCluster(3) as cluster:
        for index in range(3):
            start_node(cluster, index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        load_events(cluster, "first")

        cluster.kill_nodes(0, 1, 2)
        empty_disk(cluster, 0)
        for index in (1, 2) if IS_CONTROL else ():
            start_node(cluster, index)
        result = cluster.run_command("cluster", "init", "--url", cluster.urls[0])
        print(f"init exited with {result.returncode}: {result.stdout} {result.stderr}")
        for index in () if IS_CONTROL else (1, 2):
            start_node(cluster, index)

        load_events(cluster, "second")
        counts = count_events(cluster)
        try:
            cluster.wait_until_healthy([1, 0, 2], timeout=20)
        except TimeoutError:
            print("node 1:", cluster.request("GET", "/v1/ready", index=1))
            cluster.kill_nodes(0)
            empty_disk(cluster, 0)
            cluster.wait_until_healthy([1, 0, 2], timeout=60)
        time.sleep(1)
        final_counts, expected = count_events(cluster), {"first": EVENT_COUNT, "second": EVENT_COUNT}
        check(
            counts == final_counts == expected,
            f"the counts are {counts} after the second load and {final_counts} in the recovered cluster, expected {expected}",
        )


run_case(case)
