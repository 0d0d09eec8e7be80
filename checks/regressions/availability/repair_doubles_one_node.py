"""After one node of 30 is lost and removed, one other node stores twice its share, and stays so.

Promises: partitions move until the load is about equal.
Steps: start 30 nodes in three zones and load 300,000 users. Kill one node that is no voter, and run `remove-node`.
    Wait until the placement has been complete and unchanged for 20 s. For each node, add up the widths of the hash ranges
    that `/v1/cluster/partitions` lists for it.
Got: one node has 8 of the 40 partitions, 1.93 times the mean, and the 28 others have 4. Nothing moves afterwards. Each further
    loss doubles another node, and after three losses some node has 0.45 times the mean.
Expected: at most 1.5 times the mean. The nine remaining nodes of that zone could each have 1.07 times the mean. Without
    the loss (`--control`) every node has 1.0.
Cause: `count_groups` (crates/catalog/src/leader/placement/groups.rs:45) keeps ten groups, and `add_best_member` fills the gap with
    one node, which is then in two groups. `choose_partition` (balance.rs:156-161) compares sums over groups: the difference is one
    node's excess, 4 partitions, which it divides by 3 changed nodes and by `MIN_GAIN_FACTOR`. That is 0.89 partitions, so
    none qualifies, and `split` does not make them smaller.
"""

import collections
import time

from harness import IS_CONTROL, Cluster, check, run_case

NODE_COUNT, USER_COUNT = 30, 300_000
MAX_LOAD_FACTOR = 1.5
STABLE_SECONDS, SETTLE_TIMEOUT = 20, 120


def wait_for_stable_partitions(cluster):
    deadline, previous_partitions, change_time = time.monotonic() + SETTLE_TIMEOUT, None, time.monotonic()
    while time.monotonic() - change_time < STABLE_SECONDS:
        assert time.monotonic() < deadline, f"the placement did not settle within {SETTLE_TIMEOUT} s"
        partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
        is_complete = all(len(partition["replicas"]) == 3 and not partition["incoming"] for partition in partitions)
        if partitions != previous_partitions or not is_complete:
            previous_partitions, change_time = partitions, time.monotonic()
        time.sleep(0.5)
    return partitions


def compute_load_factors(partitions, node_count):
    """Return each node's share of the hash space, divided by the mean share."""
    factors = collections.Counter()
    for partition in partitions:
        first_hash, last_hash = (int(bound, 16) for bound in partition["range"].split("-"))
        for url in partition["replicas"]:
            factors[url] += (last_hash - first_hash + 1) / 2**64 * node_count / 3
    return factors


def case():
    with Cluster(NODE_COUNT, node_options=["--memory-limit", "400MB"], thread_count=1) as cluster:
        rows = "".join(f"{user},2026-01-01T00:00:00Z,click\n" for user in range(USER_COUNT))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        cluster.run_command("load", "ads", path).check_returncode()
        if not IS_CONTROL:
            voter_urls = {node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]}
            lost_index = next(index for index in range(10, NODE_COUNT) if cluster.urls[index] not in voter_urls)
            cluster.kill_nodes(lost_index)
            cluster.run_command("cluster", "remove-node", cluster.urls[lost_index]).check_returncode()
        factors = compute_load_factors(wait_for_stable_partitions(cluster), len(cluster.pids))
        histogram = dict(sorted(collections.Counter(round(factor, 2) for factor in factors.values()).items()))
        print("node count by load factor:", histogram)
        check(
            max(factors.values()) <= MAX_LOAD_FACTOR,
            f"a node stores {max(factors.values()):.2f} times the mean, expected at most {MAX_LOAD_FACTOR}",
        )


run_case(case)
