"""Replication of stores and open loads after nodes join or are lost."""

import collections
import json
import secrets
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster


def start_joining_node(cluster, index):
    argv, address = list(cluster.nodes[0]["argv"]), f"127.0.0.1:{cluster.first_port + index}"
    options = {
        "--listen": address,
        "--advertise": address,
        "--zone": "zone-" + "abc"[index % 3],
        "--data-dir": str(cluster.directory / f"joined-{index}"),
    }
    for name, value in options.items():
        argv[argv.index(name) + 1] = value
    cluster.pids[index] = cluster.spawn_process(argv).pid


def test_loads_commit_while_cluster_grows_from_one_node():
    """Loads commit while a cluster grows from one node.

    Steps: load 2 million events into a cluster of one node. Start two more nodes with `--join`. `--repair-rate 100KB`
    makes the moves take minutes, as they do for a large dataset at the default rate. Then run `userseq load` with a
    file of 1,000 rows.
    """
    initial_count, final_count = (1, 3)
    with Cluster(initial_count, node_options=["--repair-rate", "100KB"], thread_count=1) as cluster:
        for arguments in (
            ["generate", cluster.directory / "events", "--events", "2e6"],
            ["load", "ads", cluster.directory / "events"],
        ):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        slices_directory = Path(cluster.nodes[0]["data_dir"]) / "slices"
        wait_until(lambda: not any(slices_directory.iterdir()), 90, "the truncation of the log")
        for index in range(initial_count, final_count):
            start_joining_node(cluster, index)

        def is_moving():
            partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
            node_count = len(cluster.request("GET", "/v1/cluster")[1]["nodes"])
            return node_count == final_count and any(partition["incoming"] for partition in partitions)

        wait_until(is_moving, 30, "the first move")
        rows = "".join(f"u{number},2026-11-01T10:00:00Z,click\n" for number in range(1000))
        result = cluster.run_command(
            "load", "ads", cluster.write_file("rows.csv", "user_id,timestamp,event_type\n" + rows)
        )
        states = [node["state"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        assert result.returncode == 0, f"the load failed with the nodes {states}: {result.stderr.strip()}"


NODE_COUNT = 30
STABLE_SECONDS = 20
SETTLE_TIMEOUT = 120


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


@pytest.mark.slow
def test_repair_spreads_partitions_of_lost_node():
    """Repair spreads the partitions of a lost node.

    Steps: start 30 nodes in three zones and load 300,000 users. Kill one node that is no voter, and run `remove-node`.
    Wait until the placement has been complete and unchanged for 20 s. For each node, add up the widths of the hash
    ranges that `/v1/cluster/partitions` lists for it.
    """
    user_count = 300_000
    max_load_factor = 1.5
    with Cluster(NODE_COUNT, node_options=["--memory-limit", "400MB"], thread_count=1) as cluster:
        rows = "".join(f"{user},2026-01-01T00:00:00Z,click\n" for user in range(user_count))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        cluster.run_checked_command("load", "ads", path)
        voter_urls = {node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]}
        lost_index = next(index for index in range(10, NODE_COUNT) if cluster.urls[index] not in voter_urls)
        cluster.kill_nodes(lost_index)
        cluster.run_checked_command("cluster", "remove-node", cluster.urls[lost_index])
        factors = compute_load_factors(wait_for_stable_partitions(cluster), len(cluster.pids))
        histogram = dict(sorted(collections.Counter(round(factor, 2) for factor in factors.values()).items()))
        print("node count by load factor:", histogram)
        assert max(factors.values()) <= max_load_factor, (
            f"a node stores {max(factors.values()):.2f} times the mean, expected at most {max_load_factor}"
        )


def add_node(cluster, index):
    cluster.start_node(index, join_indexes=[0, 1, 2, 3])
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, f"node {index} to be ready")


def remove_node(cluster, index):
    body = {"node": cluster.addresses[index]}
    wait_until(
        lambda: cluster.request("POST", "/v1/cluster/remove-node", body, index=3)[0] == 200,
        90,
        f"the removal of node {index}",
    )
    cluster.kill_nodes(index)


@pytest.mark.extended
def test_returning_replica_catches_up_beside_dead_node():
    """A returning replica catches up beside a dead node.

    Steps: kill one node of three, and commit a bulk load. Replace each of the other two by a new node, with
    `remove-node`. Add a spare node, which stores nothing, and kill it. Start the first node again.
    """
    returning_index = 2
    spare_index = 6
    observation_seconds = 40
    with ManualCluster(7, ["--flush-interval", "1s"], thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "view") for number in range(100)])
        # A replica without a flushed store would copy a peer's in any case.
        time.sleep(4)
        cluster.kill_nodes(returning_index)
        rows = "".join(f"u{number},1790000001,click\n" for number in range(1000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        result = cluster.run_command("load", "ads", path, environment={"USERSEQ_URL": cluster.urls[0]})
        assert result.returncode == 0, result.stderr
        for old_index, new_index in ((0, 3), (1, 4)):
            add_node(cluster, new_index)
            remove_node(cluster, old_index)
        add_node(cluster, spare_index)
        cluster.kill_nodes(spare_index)
        cluster.start_node(returning_index, join_indexes=[2, 3, 4])

        deadline, under_replicated_count, nodes = time.monotonic() + observation_seconds, None, None
        while under_replicated_count != 0 and time.monotonic() < deadline:
            time.sleep(1)
            status, reply = cluster.request("GET", "/v1/cluster", index=3)
            if status == 200:
                under_replicated_count = reply["under_replicated_partitions"]
                nodes = [(node["state"], node["partition_count"], node["event_count"]) for node in reply["nodes"]]
        assert under_replicated_count == 0, (
            f"{under_replicated_count} partitions are under-replicated after {observation_seconds} s; "
            f"the states, partition counts and event counts are {nodes}"
        )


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
    )
    return body if is_healthy else None


@pytest.mark.parametrize("waits_for_repair", [False, True], ids=["removal", "repair"])
@pytest.mark.extended
def test_two_replicas_in_one_zone_count_as_under_replicated(waits_for_repair):
    """Two replicas in one zone count as under-replicated.

    Steps: six nodes in three zones, 800,000 events, and `--repair-rate 200KB`, so that moves last as they do for a
    large dataset. Stop the zone that has the most voters, and run `userseq ingest` with all URLs.
    """
    zone_c_indexes = (2, 5)
    with Cluster(6, node_options=["--repair-rate", "200KB", "--flush-interval", "2s"], thread_count=1) as cluster:
        cluster.run_checked_command("generate", cluster.directory / "events", "--events", "8e5")
        cluster.run_checked_command("load", "ads", cluster.directory / "events")
        slices_directory = Path(cluster.nodes[0]["data_dir"]) / "slices"
        wait_until(lambda: not any(slices_directory.iterdir()), 60, "the truncation of the log")
        cluster.kill_nodes(*zone_c_indexes)
        if waits_for_repair:
            wait_until(lambda: not any("c" in zones for zones in list_replica_zones(cluster)), 480, "the repair")
            # Zone c still has members, so the partitions count as under-replicated until it has their replicas again.
            wait_until(lambda: all(len(zones) == 3 for zones in list_replica_zones(cluster)), 120, "three replicas")
        else:
            with ThreadPoolExecutor(2) as executor:
                list(
                    executor.map(
                        lambda index: cluster.run_checked_command("cluster", "remove-node", cluster.urls[index]),
                        zone_c_indexes,
                    )
                )
            for index in zone_c_indexes:
                shutil.rmtree(cluster.nodes[index]["data_dir"])
            wait_until(
                lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 120, "the repair"
            )
        cluster.restart_nodes(*zone_c_indexes)
        status = wait_until(lambda: get_healthy_status(cluster), 120, "0 under-replicated partitions")
        replica_zones = collections.Counter(list_replica_zones(cluster))
        voter_zones = collections.Counter(node["zone"] for node in status["nodes"] if node["voter"])
        zone = voter_zones.most_common(1)[0][0]
        cluster.kill_nodes(*(index for index, node in enumerate(cluster.nodes) if node["zone"] == zone))
        path = cluster.write_file("batch.csv", "user_id,timestamp,event_type\na,1790000000,click\n")
        result = cluster.run_command("ingest", "ads", path, "--retry-timeout", "20s")
        assert result.returncode == 0, (
            f"status was clean with the replica zones {dict(replica_zones)} and the voters "
            f"{dict(voter_zones)}; without {zone}: {result.stderr.strip()[:200]}"
        )


def read_directory(path):
    contents = []
    for file_path in Path(path).rglob("*"):
        try:
            contents.append(file_path.read_bytes())
        except OSError:
            pass
    return b"".join(contents)


def test_load_is_acknowledged_only_with_three_copies():
    """A load is acknowledged only with three copies.

    Steps, on six nodes in three zones with default settings:
    1. Kill one node, and wait until it is declared down. The other node of its zone can stand in.
    2. Load one event for each of USER_COUNT users with random ids.
    3. For each user, count the running nodes whose data directory has the id.
    """
    node_count = 6
    user_count = 20
    with Cluster(node_count=node_count) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        cluster.kill_nodes(node_count - 1)
        wait_until(
            lambda: any(node["state"] == "down" for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]),
            60,
            "a node in the state down",
        )

        user_ids = [secrets.token_urlsafe(12) + "x" for _ in range(user_count)]
        path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\n"
            + "".join(f"{user_id},2026-06-01T00:00:00Z,click\n" for user_id in user_ids),
        )
        cluster.run_command("load", "ads", path, check=True)

        contents = [read_directory(node["data_dir"]) for node in cluster.nodes[:-1]]
        copy_counts = collections.Counter(
            sum(user_id.encode() in content for content in contents) for user_id in user_ids
        )
        assert 0 not in copy_counts, f"some user ids are not stored as plain text: {copy_counts}"
        assert min(copy_counts) >= 3, (
            f"users by their number of copies on the {node_count - 1} running nodes: {dict(copy_counts)}"
        )


def replace_disk(cluster, index):
    cluster.kill_nodes(index)
    shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_node(index)
    cluster.wait_until_healthy([index, (index + 1) % 3, (index + 2) % 3])
    sequence = cluster.send_rows("probe", [("ana", 1790000000 + index, "click")], index=index)
    assert cluster.query("probe", {"type": "count", "min_snapshot": sequence}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1],
        60,
        "the log's truncation",
    )
    cluster.wait_until_healthy([0, 1, 2])


@pytest.mark.extended
def test_repair_copies_finished_parts_of_open_load():
    """Repair copies the finished parts of an open load.

    Steps: three nodes. Begin a load and finish its only part. Then replace the disks one at a time, and after each wait
    for everything that docs/guarantees.md names as the end of a repair: `under_replicated_partitions` is 0, there are
    three voters, and the log is truncated past the fault. Repeat `load-add`, as docs/failures.md advises, and commit.
    """
    event_count = 1000
    with ManualCluster(3, node_options=["--flush-interval", "1s"]) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("probe")
        cluster.create_dataset("ads")
        rows = "".join(f"u{number},1790000000,click\n" for number in range(event_count))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        key_option = ["--load", "nightly"]
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "nightly")
        cluster.run_checked_command("load-add", "ads", path, "--part", 0, *key_option)

        for index in range(3):
            replace_disk(cluster, index)
        print(
            "repeated load-add:", cluster.run_checked_command("load-add", "ads", path, "--part", 0, *key_option).stdout
        )
        result = cluster.run_command("load-commit", "ads", "--parts", 1, *key_option)
        assert result.returncode == 0, (
            f"load-commit exited with {result.returncode}, expected 0: {result.stderr.strip()}"
        )
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]})
        assert status == 200 and answer["rows"][0]["events"] == event_count, (
            f"expected {event_count} events, got {status} {answer}"
        )


def create_rows(event_type):
    return [(f"u{number}", 1790000000, event_type) for number in range(100)]


def check_lost_disk(lost_index):
    with ManualCluster(2) as cluster:
        for index in (0, 1):
            cluster.start_node(index, join_indexes=[0, 1])
        cluster.initialize(2)
        cluster.wait_until_healthy([0, 1])
        rows = "".join(",".join(map(str, row)) + "\n" for row in create_rows("load"))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        cluster.run_checked_command("load", "ads", path)
        cluster.send_rows("ads", create_rows("batch"), index=lost_index)
        cluster.kill_nodes(0, 1)
        shutil.rmtree(cluster.get_data_directory(lost_index))
        for index in (0, 1):
            cluster.start_node(index, join_indexes=[0, 1])
        override = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[1 - lost_index]]
        wait_until(lambda: cluster.run_command(*override).returncode == 0, 60, "the override")
        cluster.wait_until_healthy([0, 1])
        query = {"type": "count", "min_snapshot": cluster.send_rows("ads", create_rows("later"))}
        for index in (0, 1):
            status, answer = cluster.query("ads", query, index=index)
            is_complete = status == 200 and answer["rows"][0]["events"] == 300 and not answer.get("warnings")
            assert is_complete, f"after the loss of disk {lost_index}, node {index} answers {status} {answer}"


@pytest.mark.extended
def test_two_nodes_survive_loss_of_either_disk():
    """Two nodes survive the loss of either disk.

    Steps, for each node: commit a load and a batch, kill both nodes at once, and empty that node's directory. Start
    both, run `cluster override-quorum`, and commit another batch.
    """
    for lost_index in (0, 1):
        check_lost_disk(lost_index)
