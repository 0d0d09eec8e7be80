"""Paused or isolated nodes that have an outdated catalog."""

import csv
import http.client
import json
import signal
import subprocess
import tempfile
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.harness import Cluster, wait_until
from support.history_cluster import NamespaceCluster

DATASET_PATH = "/v1/datasets/ads"


def find_idle_non_voter(cluster):
    status = cluster.request("GET", "/v1/cluster")[1]
    urls = [node["url"].rstrip("/") for node in status["nodes"] if not node["voter"] and node["state"] == "up"]
    return urls[0] if len(urls) == 1 and status["under_replicated_partitions"] == 0 else None


EVENT_COUNT = 5000
CAMPAIGN_COUNT = 500


def run_timed_count(cluster, index, property_name, timeout_seconds):
    start_time = time.monotonic()
    query = {"type": "count", "breakdown": [property_name], "timeout": f"{timeout_seconds}s"}
    status, reply = cluster.query("ads", query, index=index, timeout=timeout_seconds + 30)
    print(f"breakdown by {property_name}: status {status} after {time.monotonic() - start_time:.1f} s")
    return status, reply


def load_dataset(cluster):
    event_rows = [f"{user_id},2026-11-01T00:00:00Z,click,c{user_id % CAMPAIGN_COUNT}" for user_id in range(EVENT_COUNT)]
    table_rows = [f"c{index},a{index % 3}" for index in range(CAMPAIGN_COUNT)]
    event_path = cluster.write_file("events.csv", "\n".join(["user_id,timestamp,event_type,campaign", *event_rows]))
    table_path = cluster.write_file("campaigns.csv", "\n".join(["campaign,advertiser", *table_rows]))
    for arguments in (
        ["load", "ads", event_path],
        ["table", "put", "ads", "campaigns", table_path, "--key", "campaign"],
    ):
        process = cluster.run_command(*arguments)
        assert process.returncode == 0, process.stderr


def run_scenario(pauses_voters, timeout_seconds):
    """Return a description of the failure of the query with the lookup table, or None."""
    with Cluster(node_count=6, thread_count=1) as cluster:
        load_dataset(cluster)
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        voter_indexes, other_indexes = (
            [cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node["voter"] == is_voter]
            for is_voter in (True, False)
        )
        assert len(voter_indexes) == 3, nodes
        paused_indexes = voter_indexes[1:] if pauses_voters else other_indexes[:1]
        time.sleep(2)
        for index in paused_indexes:
            cluster.signal_node(index, signal.SIGSTOP)
        with ThreadPoolExecutor(2) as executor:
            (stored_status, stored_reply), (status, reply) = executor.map(
                lambda property_name: run_timed_count(cluster, voter_indexes[0], property_name, timeout_seconds),
                ["campaign", "campaigns.advertiser"],
            )
        assert stored_status == 200, stored_reply
        if status != 200 or sum(row["events"] for row in reply["rows"]) != EVENT_COUNT:
            return f"with nodes {paused_indexes} paused, node {voter_indexes[0]} returned {status} {reply}"


@pytest.mark.extended
def test_query_with_lookup_table_does_not_wait_for_paused_node():
    """A query with a lookup table does not wait for a paused node.

    Steps, twice on six nodes with default settings:
    1. Load 5,000 events, and put a lookup table of 500 rows.
    2. Pause (SIGSTOP) one node that is not a voter in the first scenario, and two of the three voters in the second.
       Every partition keeps a running replica.
    3. On a healthy node, run a count by a stored property and a count by a column of the table. Their `timeout` is 10 s
       in the first scenario, and 30 s in the second.
    """
    failures = [
        run_scenario(pauses_voters=False, timeout_seconds=10),
        run_scenario(pauses_voters=True, timeout_seconds=30),
    ]
    assert not any(failures), "; ".join(filter(None, failures))


@pytest.mark.extended
def test_paused_node_finds_recreated_dataset():
    """A paused node finds a recreated dataset.

    Steps, 12 times on four nodes:
    1. Pause a node that is not the leader for under a second.
    2. Meanwhile drop and re-create the dataset through the leader. Then send the paused node a query, a table and a
       load.
    """
    definition = {"properties": {"campaign": "string"}}
    requests = [
        ("POST", f"{DATASET_PATH}/query", {"type": "count"}),
        ("POST", f"{DATASET_PATH}/loads", None),
        ("PUT", f"{DATASET_PATH}/tables/campaigns?key=campaign", "campaign,advertiser\nspring,acme\n"),
    ]
    with Cluster(4, thread_count=1) as cluster, ThreadPoolExecutor(len(requests)) as executor:
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        leader_index = next(cluster.urls.index(node["url"]) for node in nodes if node["leader"])
        failures = []
        for attempt in range(12):
            index = (leader_index + 1 + attempt % 3) % 4
            assert cluster.request("PUT", DATASET_PATH, definition, index=index)[0] == 200
            time.sleep(0.3)
            cluster.signal_node(index, signal.SIGSTOP)
            assert cluster.request("DELETE", DATASET_PATH, index=leader_index)[0] == 200
            assert cluster.request("PUT", DATASET_PATH, definition, index=leader_index)[0] == 200
            futures = [
                executor.submit(cluster.request, *request, {"Content-Type": "text/csv"}, index) for request in requests
            ]
            time.sleep(0.2)
            cluster.signal_node(index, signal.SIGCONT)
            failures += [
                (request[1], future.result()) for request, future in zip(requests, futures) if future.result()[0] == 404
            ]
        assert not failures, f"{len(failures)} of 36 valid requests got 404, such as {failures[:2]}"


def test_paused_node_exports_by_property_that_is_new_to_it():
    """A paused node exports by a property that is new to it.

    Steps: pause a follower. Through another node, add the property `campaign`, commit an event with it, and read the
    snapshot that has it. Ask the paused node for an export of that snapshot with a condition on `campaign`, and resume
    it.
    """
    attempt_count = 5
    matcher = json.dumps({"where": [{"property": "campaign", "op": "eq", "value": "spring"}]})
    with Cluster(3, thread_count=1) as cluster, ThreadPoolExecutor() as executor:

        def get_status():
            return cluster.request("GET", "/v1/cluster")[1]

        for attempt in range(attempt_count):
            path = f"/v1/datasets/ads-{attempt}"
            wait_until(lambda: get_status()["under_replicated_partitions"] == 0, 60, "repair")
            leader_url = next(node["url"] for node in get_status()["nodes"] if node["leader"])
            leader_index = cluster.urls.index(leader_url.rstrip("/"))
            paused_index = (leader_index + 1) % 3
            assert cluster.request("PUT", path, {}, index=paused_index)[0] == 200

            cluster.signal_node(paused_index, signal.SIGSTOP)
            assert cluster.request("PUT", path, {"properties": {"campaign": "string"}}, index=leader_index)[0] == 200
            body = "user_id,timestamp,event_type,campaign\nana,1790000000,click,spring\n"
            _, reply = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"}, index=leader_index)
            _, answer = cluster.query(
                f"ads-{attempt}", {"type": "count", "min_snapshot": reply["sequence"]}, leader_index
            )
            parameters = urllib.parse.urlencode({"format": "csv", "snapshot": answer["snapshot"], "events": matcher})
            response = executor.submit(cluster.request, "GET", f"{path}/export?{parameters}", index=paused_index)
            time.sleep(0.2)
            cluster.signal_node(paused_index, signal.SIGCONT)
            status, reply = response.result()
            assert status != 400, f"a valid export got {reply}"


@pytest.mark.extended
def test_recreated_dataset_is_found_on_every_node():
    """A recreated dataset is found on every node.

    Steps, on three nodes with default settings, up to ATTEMPT_COUNT times:
    1. Pause a follower for about a second.
    2. Through another node, drop the dataset, create it again and begin a load. All three are acknowledged.
    3. Send a slice of that load to the follower, and resume the follower.
    """
    attempt_count = 15
    rows = "user_id,timestamp,event_type\nana,2026-06-01T00:00:00Z,click\n"
    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        for _ in range(attempt_count):
            time.sleep(1)
            leader_url = next(
                node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"]
            )
            leader_index = cluster.urls.index(leader_url.rstrip("/"))
            follower_index = (leader_index + 1) % 3
            connection = http.client.HTTPConnection(cluster.urls[follower_index].removeprefix("http://"), timeout=30)
            connection.request("GET", "/v1/datasets/ads")
            connection.getresponse().read()

            cluster.signal_node(follower_index, signal.SIGSTOP)
            time.sleep(0.5)
            assert cluster.request("DELETE", "/v1/datasets/ads", index=leader_index)[0] == 200
            assert cluster.request("PUT", "/v1/datasets/ads", {}, index=leader_index)[0] == 200
            load_id = cluster.request("POST", "/v1/datasets/ads/loads", index=leader_index)[1]["load_id"]
            connection.request(
                "PUT",
                f"/v1/datasets/ads/loads/{load_id}/parts/0/attempts/1/slices/0",
                rows,
                {"Content-Type": "text/csv"},
            )
            cluster.signal_node(follower_index, signal.SIGCONT)
            response = connection.getresponse()
            body = json.loads(response.read())
            loads = cluster.request("GET", "/v1/datasets/ads/loads", index=leader_index)[1]
            assert response.status in (200, 503), (
                f"a slice of load {load_id} got {response.status} {body}; the dataset's loads: {loads}"
            )


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_load_through_isolated_node_keeps_its_partition_values():
    """A load through an isolated node keeps its partition values.

    Steps: three nodes in private namespaces. One follower is cut off from its peers; clients still reach it. The
    property `country` is declared through another node. After that is acknowledged, `load` of `events/country=de/` runs
    with all three URLs, that node's first.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        path = Path(directory, "events/country=de/part-0.csv")
        path.parent.mkdir(parents=True)
        path.write_text("user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,click\n")
        leader = cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node is not leader)
        other_nodes = [node for node in cluster.nodes if node is not cut_node]
        assert leader.send_request("PUT", DATASET_PATH, {"properties": {}})[0] == 200
        wait_until(lambda: cut_node.send_request("GET", DATASET_PATH)[0] == 200, 30, "the dataset")
        rules = cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
        cluster.set_rules(rules)
        assert leader.send_request("PUT", DATASET_PATH, {"properties": {"country": "string"}})[0] == 200
        urls = ",".join(node.address for node in [cut_node, *other_nodes])
        argv = [cluster.binary_path, "load", "ads", Path(directory, "events"), "--url", urls]
        result = subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)
        assert result.returncode == 0, result.stderr
        query = {"type": "count", "breakdown": ["country"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        rows = leader.send_request("POST", f"{DATASET_PATH}/query", query, timeout=70)[1]["rows"]
        assert [row["group"] for row in rows] == [["de"]], f"the load printed {result.stderr!r} and stored {rows}"


def test_load_dry_run_needs_no_quorum():
    """`load --dry-run` needs no quorum.

    Steps: kill two of three nodes, and check a file against the dataset.
    """
    with Cluster(3) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "integer"}})[0] == 200
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,price\nana,2026-11-01,click,1\n")
        cluster.kill_nodes(1, 2)
        result = cluster.run_command("load", "ads", path, "--dry-run")
        assert result.returncode == 0, f"the dry run failed: {result.stderr}"


MATCHER = {"where": [{"property": "country", "op": "ne", "value": "de"}]}


def create_dataset(cluster, dataset_name, property_names, rows, index):
    """Create the dataset through the node `index`, and return a snapshot that has `rows`."""
    path = f"/v1/datasets/{dataset_name}"
    assert cluster.request("PUT", path, {"properties": dict.fromkeys(property_names, "string")}, index=index)[0] == 200
    body = "\n".join([",".join(["user_id,timestamp,event_type", *property_names]), *rows])
    status, reply = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"}, index)
    assert status == 200, reply
    return cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]}, index)[1]["snapshot"]


def run_attempt(cluster, dataset_name):
    paused_index = cluster.urls.index(wait_until(lambda: find_idle_non_voter(cluster), 60, "a healthy cluster"))
    other_index = (paused_index + 1) % len(cluster.urls)
    create_dataset(cluster, dataset_name, ["country"], ["1,2026-11-01T10:00:00Z,click,de"], paused_index)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    assert cluster.request("DELETE", f"/v1/datasets/{dataset_name}", index=other_index)[0] == 200
    rows = ["1,2026-11-01T10:00:00Z,click,spring,de", "2,2026-11-01T10:00:00Z,click,summer,us"]
    snapshot = create_dataset(cluster, dataset_name, ["campaign", "country"], rows, other_index)
    parameters = urllib.parse.urlencode({"format": "csv", "snapshot": snapshot, "events": json.dumps(MATCHER)})
    path = f"/v1/datasets/{dataset_name}/export?{parameters}"
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(cluster.request, "GET", path, index=paused_index) for _ in range(4)]
        time.sleep(0.3)
        cluster.signal_node(paused_index, signal.SIGCONT)
    files = [content for status, content in (future.result() for future in futures) if status == 200]
    for content in files:
        countries = sorted(row[-1] for row in csv.reader(content.decode().splitlines()[1:]))
        assert countries == ["us"], f"the export with country ne 'de' has the countries {countries}, expected ['us']"
    return len(files)


def test_filtered_export_uses_schema_of_recreated_dataset():
    """A filtered export uses the schema of the recreated dataset.

    Steps, on four nodes: create `ads` with the property `country`. Pause the node that is no voter. Drop `ads`, create
    it with `campaign` and `country`, and load one event of `de` and one of `us`. Send the paused node an export of the
    new snapshot with `events` = country ne "de", and resume it.
    """
    with Cluster(node_count=4) as cluster:
        print(f"{sum(run_attempt(cluster, f'ads{index}') for index in range(3))} exports were right")


REVENUE = 5


def send_events(cluster, dataset_name, rows, index):
    """Send `rows` to the node `index`, and wait until they are visible there."""
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    path = f"/v1/datasets/{dataset_name}/events"
    status, reply = cluster.request("POST", path, body, {"Content-Type": "text/csv"}, index)
    assert status == 200, reply
    status, answer = cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]}, index)
    assert status == 200, answer


def format_purchases(event_id):
    return [f"{user_id},2026-11-01T10:00:00Z,purchase,{event_id},{REVENUE}" for user_id in range(200)]


@pytest.mark.extended
def test_paused_coordinator_reads_widened_integers_correctly():
    """A paused coordinator reads widened integers correctly.

    Steps, on four nodes: load purchases whose integer `revenue` is 5. Pause the node that is no voter, and send it
    queries for the sum. Through another node send a refund of 0.5, which widens the property to decimal, and five more
    batches. Resume the node.
    """
    sum_query = {"type": "count", "events": {"event": "purchase"}, "sum": "revenue", "cache": False}

    def run_attempt(cluster, dataset_name):
        paused_index = cluster.urls.index(wait_until(lambda: find_idle_non_voter(cluster), 60, "a healthy cluster"))
        other_index = (paused_index + 1) % len(cluster.urls)
        assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})[0] == 200
        for event_id in range(2):
            send_events(cluster, dataset_name, format_purchases(event_id), paused_index)
        cluster.signal_node(paused_index, signal.SIGSTOP)
        with ThreadPoolExecutor(8) as executor:
            try:
                futures = [executor.submit(cluster.query, dataset_name, sum_query, paused_index, 90) for _ in range(8)]
                refund = f"0,2026-11-01T11:00:00Z,refund,1,{0.5}"
                send_events(cluster, dataset_name, [refund], other_index)
                for event_id in range(2, 7):
                    send_events(cluster, dataset_name, format_purchases(event_id), other_index)
            finally:
                cluster.signal_node(paused_index, signal.SIGCONT)
        rows = [answer["rows"][0] for status, answer in (future.result() for future in futures) if status == 200]
        for row in rows:
            expected = REVENUE * row["events"]
            assert row["sum"] == expected, f"{row['events']} purchases have the sum {row['sum']}, expected {expected}"
        time.sleep(2)
        return len(rows)

    with Cluster(node_count=4) as cluster:
        assert sum(run_attempt(cluster, f"shop{index}") for index in range(5)) > 0, "no query was answered"


PATH = "/v1/datasets/ads"


def commit_event(cluster, user_id, index):
    """Send one event through the node `index`, and return a snapshot that has it."""
    assert cluster.request("PUT", PATH, {}, index=index)[0] == 200
    body = f"user_id,timestamp,event_type\n{user_id},2026-11-01T10:00:00Z,click\n"
    status, reply = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"}, index)
    assert status == 200, reply
    return cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]}, index)[1]["snapshot"]


def test_pin_on_paused_node_keeps_recreated_dataset():
    """A pin on a paused node keeps the recreated dataset.

    Steps, on four nodes with a snapshot retention of 5 s: pause the node that is no voter. Drop `ads`, create it again
    and load an event. Send the paused node a pin of the new snapshot for 600 s, and resume it. Commit another event,
    wait until the snapshot's retention has passed, and export part 0 of 1 of it.
    """
    with Cluster(node_count=4, node_options=["--snapshot-retention", "5s"]) as cluster:
        paused_index = cluster.urls.index(wait_until(lambda: find_idle_non_voter(cluster), 60, "a healthy cluster"))
        other_index = (paused_index + 1) % len(cluster.urls)
        commit_event(cluster, 1, paused_index)
        cluster.signal_node(paused_index, signal.SIGSTOP)
        assert cluster.request("DELETE", PATH, index=other_index)[0] == 200
        snapshot = commit_event(cluster, 2, other_index)
        with ThreadPoolExecutor(1) as executor:
            body = {"snapshot": snapshot, "seconds": 600}
            future = executor.submit(cluster.request, "PUT", f"{PATH}/pins/7", body, index=paused_index)
            time.sleep(0.3)
            cluster.signal_node(paused_index, signal.SIGCONT)
        if future.result()[0] != 200:
            return
        commit_event(cluster, 3, other_index)
        wait_until(
            lambda: cluster.query("ads", {"type": "count", "snapshot": snapshot}, other_index)[0] == 410,
            400,
            f"the expiry of snapshot {snapshot}",
        )
        time.sleep(3)
        export_path = f"{PATH}/export?format=csv&snapshot={snapshot}&part=0&part_count=1"
        status, reply = cluster.request("GET", export_path, index=other_index)
        assert status == 200, f"the pin got 200, and the export of its snapshot {status}: {reply}"


@pytest.mark.extended
@pytest.mark.parametrize("value", ["NULL", "2026"])
def test_paused_node_keeps_text_of_property_that_became_string(value):
    """A paused node keeps the text of a null word or a number in a property that became a `string`.

    Steps: the property `country` has the type `unknown`. Pause a follower, and commit a batch with `DE` through another
    node, which makes it a `string`. Send a CSV batch with `value` to the paused node, and resume it.
    """
    attempt_count = 5
    with Cluster(3, thread_count=1) as cluster, ThreadPoolExecutor() as executor:

        def send_country(path, country, index):
            body = f"user_id,timestamp,event_type,country\nana,1790000000,purchase,{country}\n"
            return cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"}, index=index)

        for attempt in range(attempt_count):
            path = f"/v1/datasets/ads-{attempt}"
            wait_until(
                lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 60, "repair"
            )
            leader_url = next(
                node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"]
            )
            leader_index = cluster.urls.index(leader_url.rstrip("/"))
            paused_index = (leader_index + 1) % 3
            assert cluster.request("PUT", path, {"properties": {"country": "unknown"}}, index=paused_index)[0] == 200

            cluster.signal_node(paused_index, signal.SIGSTOP)
            assert send_country(path, "DE", leader_index)[0] == 200
            response = executor.submit(send_country, path, value, paused_index)
            time.sleep(0.2)
            cluster.signal_node(paused_index, signal.SIGCONT)
            status, reply = response.result()
            assert status == 200, reply
            query = {"type": "count", "breakdown": ["country"], "min_snapshot": reply["sequence"]}
            values = {row["group"][0] for row in cluster.query(f"ads-{attempt}", query)[1]["rows"]}
            assert values == {"DE", value}, f"the acknowledged countries DE and {value} are stored as {values}"
