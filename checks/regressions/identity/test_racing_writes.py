"""Writes without ids that race with each other or with the declaration of a key."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, get_binary_path

HEADER = "user_id,timestamp,event_type,auction,cost\n"
PROPERTIES = {"auction": "integer", "cost": "integer"}


@pytest.fixture(scope="module")
def cluster():
    with Cluster(3) as cluster:
        yield cluster


def format_rows(auctions, cost=1):
    """Each user has 20 rows at each timestamp."""
    rows = (f"u{auction % 50},{1790000000 + auction // 1000},bid,{auction},{cost}\n" for auction in auctions)
    return HEADER + "".join(rows)


def create_dataset(cluster, name):
    assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": PROPERTIES})[0] == 200


def send_batch(cluster, name, content, index=0):
    return cluster.request("POST", f"/v1/datasets/{name}/events", content, {"Content-Type": "text/csv"}, index=index)


def load_content(cluster, name, content, *options, index=0):
    """Return whether the load committed. Any failure must be a refusal that names a remedy."""
    path = cluster.write_file(f"{name}-{index}.csv", content)
    result = cluster.run_command("load", name, path, *options, "--url", cluster.urls[index])
    assert result.returncode == 0 or "--append" in result.stderr, result.stderr
    return result.returncode == 0


def sum_costs(cluster, name):
    """Return the number of events and their cost after every acknowledged commit."""
    create_dataset(cluster, "markers")
    sequence = send_batch(cluster, "markers", format_rows([0]))[1]["sequence"]
    row = cluster.query(name, {"type": "count", "sum": "cost", "min_snapshot": sequence})[1]["rows"][0]
    return row["events"], row["sum"]


def test_only_one_of_concurrent_loads_of_same_events_commits(cluster):
    for round_index in range(5):
        name = f"loads{round_index}"
        create_dataset(cluster, name)
        with ThreadPoolExecutor(3) as executor:
            futures = [
                executor.submit(load_content, cluster, name, format_rows(range(2000), cost=index), index=index)
                for index in range(3)
            ]
        outcomes = [future.result() for future in futures]
        assert outcomes.count(True) == 1
        assert sum_costs(cluster, name) == (2000, 2000 * outcomes.index(True))


def test_concurrent_loads_that_declare_one_key_count_once(cluster):
    for round_index in range(5):
        name = f"keys{round_index}"
        create_dataset(cluster, name)
        with ThreadPoolExecutor(3) as executor:
            contents = [format_rows(range(1000 * index, 1000 * index + 2000)) for index in range(3)]
            futures = [
                executor.submit(load_content, cluster, name, content, "--key", "auction", index=index)
                for index, content in enumerate(contents)
            ]
        assert all(future.result() for future in futures)
        assert sum_costs(cluster, name) == (4000, 4000)


@pytest.mark.parametrize("declaration", ["dataset_put", "load_option"])
def test_key_that_is_declared_during_feed_matches_all_its_events(cluster, declaration):
    create_dataset(cluster, declaration)
    stop_event = threading.Event()

    def run_feed():
        event_count = 0
        while not stop_event.is_set():
            content = format_rows(range(event_count, event_count + 100))
            status, reply = send_batch(cluster, declaration, content, index=event_count % 3)
            assert status == 200, reply
            event_count += 100
        return event_count

    with ThreadPoolExecutor(1) as executor:
        feed = executor.submit(run_feed)
        try:
            time.sleep(1)
            if declaration == "dataset_put":
                cluster.run_checked_command("dataset", "put", declaration, "--key", "auction")
            options = ["--key", "auction"] if declaration == "load_option" else []
            # The file also has events that the feed sends during and after the load.
            assert load_content(cluster, declaration, format_rows(range(100_000), cost=2), *options)
            time.sleep(1)
        finally:
            stop_event.set()
    late_count = max(feed.result() - 100_000, 0)
    assert sum_costs(cluster, declaration) == (100_000 + late_count, 200_000 + late_count)


def test_ties_of_bot_count_once_before_and_after_key(cluster):
    def format_ties(cost):
        return HEADER + "".join(f"bot,1790000000,bid,{auction},{cost}\n" for auction in range(200_000))

    create_dataset(cluster, "bot")
    assert load_content(cluster, "bot", format_ties(1))
    assert load_content(cluster, "bot", format_ties(1))
    assert not load_content(cluster, "bot", format_ties(2))
    assert sum_costs(cluster, "bot") == (200_000, 200_000)
    assert load_content(cluster, "bot", format_ties(2), "--key", "auction")
    assert send_batch(cluster, "bot", f"{HEADER}bot,1790000000,bid,7,5\nbot,1790000000,bid,-1,5\n")[0] == 200
    assert sum_costs(cluster, "bot") == (200_001, 400_005)


@pytest.mark.releases
def test_key_matches_unflushed_and_staged_events_of_previous_release():
    with Cluster(3, binary_path=get_binary_path("0.4.0")) as cluster:
        create_dataset(cluster, "ads")
        assert load_content(cluster, "ads", format_rows(range(3000)))
        assert send_batch(cluster, "ads", format_rows(range(2000, 5000)))[0] == 200
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "night")
        part_path = cluster.write_file("part.csv", format_rows(range(4000, 6000)))
        cluster.run_checked_command("load-add", "ads", "--load", "night", "--part", 0, part_path)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        cluster.run_checked_command("dataset", "put", "ads", "--key", "auction")
        cluster.run_checked_command("load-commit", "ads", "--load", "night", "--parts", 1)
        assert sum_costs(cluster, "ads") == (6000, 6000)
        assert send_batch(cluster, "ads", format_rows(range(5000, 7000), cost=3))[0] == 200
        assert load_content(cluster, "ads", format_rows(range(6000), cost=2))
        assert sum_costs(cluster, "ads") == (7000, 15_000)
