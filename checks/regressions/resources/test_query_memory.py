"""Queries stay within their memory budget."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.bot_attribution import ALL_MODELS_QUERY, start_bot_cluster
from support.harness import Cluster, wait_until
from support.memory_watchdog import MemoryWatchdog
from support.node_processes import list_exited_nodes

EVENT_COUNT = 5_000_000
USER_COUNT = 300_000
MAX_RESIDENT_BYTES = 1_000_000_000
PATTERNS = {
    "address": "^https://(.*)",
    "resource": "^https://[^/]+(/.*)",
    "parameters": r"\?(.*)",
    "click": r"click_id=(\w+)",
}


def write_events(path):
    with open(path, "w") as output:
        output.write("user_id,timestamp,event_type,url\n")
        output.writelines(
            f"{row % USER_COUNT},{1_780_000_000_000 + row * 250},click,https://shop.example.com/landing/"
            f"{row % 977}?utm_source=network&utm_medium=display&click_id={os.urandom(16).hex()}\n"
            for row in range(EVENT_COUNT)
        )


def build_query():
    return {
        "type": "count",
        "computed": [{"name": name, "property": "url", "extract": pattern} for name, pattern in PATTERNS.items()],
        "events": {"where": [{"property": name, "op": "contains", "value": "a"} for name in PATTERNS]},
    }


@pytest.mark.extended
def test_computed_properties_stay_within_query_budget():
    """Computed properties stay within the query budget.

    Steps: one node with `--memory-limit 500MB` and 16 threads. A watchdog stands in for the kernel's OOM killer: it
    kills the node if its anonymous memory exceeds twice the limit. Load five million events with unique landing URLs.
    Count those that pass conditions on four parts of the URL, which `extract` computes.
    """
    with Cluster(1, node_options=["--memory-limit", "500MB"], thread_count=16) as cluster:
        watchdog = MemoryWatchdog(cluster, MAX_RESIDENT_BYTES)
        write_events(cluster.directory / "events.csv")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.csv", "--threads", "2")
        print(f"peak memory after the load: {watchdog.peak_bytes} bytes")
        status, _ = cluster.query("ads", build_query(), timeout=90)
        print(f"status: {status}; peak memory: {watchdog.peak_bytes} bytes")
        assert watchdog.peak_bytes <= MAX_RESIDENT_BYTES and not list_exited_nodes(cluster), (
            f"the node exited or exceeded {MAX_RESIDENT_BYTES} bytes; the query got status {status}"
        )
        assert status in (200, 413), f"expected 200 or 413; the query got status {status}"


@pytest.mark.extended
def test_idle_lookup_tables_are_evicted_for_query():
    """Idle lookup tables are evicted for a query.

    Steps, on one node with `--memory-limit 400MB`:
    1. Put three lookup tables of about 70 MB each. Each is within the limit of 1/4 of `--memory-limit`.
    2. Count by a column of each table, one query after another, in two passes.
    """
    table_names = ["first", "second", "third"]
    key_count = 260_000
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,campaign\nana,1790000000,click,c1\n"
        )
        cluster.run_checked_command("load", "ads", events_path)
        rows = "".join(f"c{index},a{index % 3},x{random.getrandbits(1000):0250x}\n" for index in range(key_count))
        table_path = cluster.write_file("table.csv", "campaign,advertiser,description\n" + rows)
        for name in table_names:
            process = cluster.run_command("table", "put", "ads", name, table_path, "--key", "campaign")
            assert process.returncode == 0, process.stderr
        for name in table_names * 2:
            status, answer = cluster.query("ads", {"type": "count", "breakdown": [f"{name}.advertiser"]})
            assert status in (200, 429, 503), (status, answer)
            assert status != 503, f"the only running query got 503: {answer}"
            time.sleep(0)


TIED_ATTRIBUTION = {"type": "attribution", "touches": [{"event": "click"}], "breakdown": ["campaign"]}
TIED_BOT_QUERIES = {
    "markov": TIED_ATTRIBUTION | {"conversion": {"event": "purchase"}, "models": ["markov"]},
    "conversions": TIED_ATTRIBUTION | {"conversion": {}, "models": ["last_touch", "linear"]},
    "adjacent": {"type": "funnel", "order": "adjacent", "steps": [{}, {}, {"event": "purchase"}]},
}
UNIQUE_BREAKDOWN_FAILURE = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="A count keeps state for each value of a bot, and so gets 413 on a small node"
)


@pytest.mark.extended
@pytest.mark.parametrize(
    "queries",
    [
        pytest.param(TIED_BOT_QUERIES, id="ties"),
        pytest.param(
            {"count": {"type": "count", "breakdown": ["click_id"]}}, id="values", marks=UNIQUE_BREAKDOWN_FAILURE
        ),
    ],
)
def test_queries_with_state_for_each_event_of_bot_are_answered(queries):
    """Queries with state for each event of a bot are answered.

    Steps: one node with `--memory-limit 1GB`. Load one bot whose ten million events share a timestamp and have a unique
    `click_id`. Run attributions and a funnel with adjacent steps, or a count by `click_id`.
    """
    event_count = 10_000_000

    def write_events(path):
        rows = numpy.arange(event_count)
        pyarrow.parquet.write_table(
            pyarrow.table(
                {
                    "user_id": rows * 0,
                    "timestamp": pyarrow.array(rows * 0 + 1_760_000_000_000_000, pyarrow.timestamp("us", "UTC")),
                    "event_type": pyarrow.DictionaryArray.from_arrays(
                        (rows < 100).astype("int32"), ["click", "purchase"]
                    ),
                    "event_id": rows,
                    "campaign": rows % 50,
                    "click_id": rows,
                }
            ),
            path,
        )

    with Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster:
        write_events(cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
        statuses = {name: cluster.query("ads", query, timeout=90)[0] for name, query in queries.items()}
        if set(statuses.values()) != {200}:
            pytest.fail(f"statuses: {statuses}")


@pytest.mark.extended
def test_threads_that_share_the_conversions_of_bot_give_the_answer_of_one():
    """Threads that share the conversions of a bot give the answer of one thread.

    Steps: load a bot with 3.3 million events beside 1,000 small users, on nodes with one and with four threads. Attribute
    every event to those of the ten seconds before it.
    """
    rows = numpy.arange(3_310_000)
    columns = {
        "user_id": numpy.maximum(rows - 3_300_000, 0) // 10,
        "timestamp": 1_780_000_000 + rows // 2,
        "event_type": pyarrow.DictionaryArray.from_arrays((rows % 3 == 0).astype("int32"), ["click", "view"]),
        "event_id": rows,
        "campaign": rows * rows % 11,
    }
    query = {
        "type": "attribution",
        "conversion": {},
        "touches": [{"lookback": "10s"}],
        "breakdown": ["campaign"],
        "models": ["last_touch", "time_decay", "markov"],
    }
    answers = []
    for thread_count in (1, 4):
        with Cluster(1, ["--memory-limit", "8GB"], thread_count=thread_count) as cluster:
            pyarrow.parquet.write_table(pyarrow.table(columns), cluster.directory / "events.parquet")
            cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
            status, answer = cluster.query("ads", query, timeout=300)
            assert status == 200, answer
            answers.append((answer["rows"], answer["total"]["conversions"], answer["unattributed"]["conversions"]))
    assert answers[0] == answers[1]
    assert answers[0][1:] == (len(rows), 0)


@pytest.mark.extended
def test_markov_attribution_of_bot_stays_within_query_budget():
    """Markov attribution of a bot stays within the query budget.

    Steps: one node with `--memory-limit 1GB` and eight threads. A watchdog stands in for the kernel's OOM killer: it
    kills the node if its anonymous memory exceeds 1.5 times the limit. Load two bots of ten million events with 5,000
    campaigns. Send four `markov` attributions by campaign at once. They have more than the 200 groups that the model
    allows.
    """
    event_count = 20_000_000
    campaign_count = 5_000
    query_count = 4
    user_count = 2
    max_resident_bytes = 1_500_000_000
    query = {
        "type": "attribution",
        "conversion": {"event": "purchase"},
        "touches": [{"event": "impression"}],
        "breakdown": ["campaign"],
        "models": ["markov"],
        "cache": False,
    }

    def write_events(path):
        generator, rows = numpy.random.default_rng(1), numpy.arange(event_count)
        type_codes = generator.choice(2, event_count, p=[0.999, 0.001]).astype("int32")
        campaign_codes = generator.integers(0, campaign_count, event_count, dtype="int32")
        pyarrow.parquet.write_table(
            pyarrow.table(
                {
                    "user_id": rows % user_count,
                    "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * 125_000, pyarrow.timestamp("us", "UTC")),
                    "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, ["impression", "purchase"]),
                    "campaign": pyarrow.DictionaryArray.from_arrays(
                        campaign_codes, [f"c{index}" for index in range(campaign_count)]
                    ),
                }
            ),
            path,
        )

    with Cluster(1, node_options=["--memory-limit", "1GB"], thread_count=8) as cluster:
        watchdog = MemoryWatchdog(cluster, max_resident_bytes)
        write_events(cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
        with ThreadPoolExecutor(query_count) as executor:
            statuses = list(executor.map(lambda _: cluster.query("ads", query, timeout=90)[0], range(query_count)))
        print(f"statuses: {statuses}; peak memory: {watchdog.peak_bytes} bytes")
        assert watchdog.peak_bytes <= max_resident_bytes and not list_exited_nodes(cluster), (
            f"the node exited or exceeded {max_resident_bytes} bytes; statuses: {statuses}"
        )
        assert set(statuses) <= {400, 413, 429}, f"expected only 400, 413 or 429; statuses: {statuses}"


MEMORY_LIMIT = 200_000_000


def load_event_types(cluster: Cluster, event_count: int, type_count: int) -> None:
    """Load the dataset `ads`. The nodes need 500 KB of `--memory-limit` for each type."""
    rows = "".join(f"{index % 20_000},2026-01-01,type_{index % type_count},{index}\n" for index in range(event_count))
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
    cluster.run_checked_command("load", "ads", path, timeout=600)
    cluster.run_checked_command("dataset", "compact", "ads", timeout=600)


def restart_with_memory_limit(cluster: Cluster, memory_limit: int) -> None:
    cluster.stop()
    cluster.node_options = ["--memory-limit", str(memory_limit)]
    cluster.start()
    wait_until(lambda: cluster.request("GET", "/v1/datasets/ads")[0] == 200, 60, "the restart")
    # The stores open and warm up in the background.
    time.sleep(10)


@pytest.mark.extended
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A scan takes about 2 KB for each event type of a block, and does not charge that to the query's budget",
)
def test_scan_of_many_event_types_stays_within_query_budget():
    """A scan of many event types stays within the query budget.

    Steps: a node with a large `--memory-limit` loads 200,000 events, each of its own type, as earlier releases did
    under any limit. Restart it with `--memory-limit 200MB`, and count the events.
    """
    EVENT_COUNT = 200_000
    TYPE_COUNT = EVENT_COUNT
    with Cluster(1, node_options=["--memory-limit", "200GB"]) as cluster:
        load_event_types(cluster, EVENT_COUNT, TYPE_COUNT)
        restart_with_memory_limit(cluster, MEMORY_LIMIT)
        watchdog = MemoryWatchdog(cluster, 10 * MEMORY_LIMIT)
        idle_bytes = wait_until(lambda: watchdog.peak_bytes, 10, "a reading of the memory")
        status, answer = cluster.query("ads", {"type": "count"}, timeout=90)
        growth_bytes = watchdog.peak_bytes - idle_bytes
        assert status == 413 or answer["rows"][0]["events"] == EVENT_COUNT, answer
        if growth_bytes > MEMORY_LIMIT / 4:
            pytest.fail(f"the count got {status}, and added {growth_bytes} bytes to {idle_bytes}")


@pytest.mark.extended
def test_small_lookup_table_fits_query_budget():
    """A small lookup table fits the query budget.

    Steps: load 6 million events over 200,000 products, and a table with each product's title of about 45 bytes. Count
    the events whose title contains "777".
    """
    event_count = 6_000_000
    product_count = 200_000
    memory_limit = 1_000_000_000
    generator = numpy.random.default_rng(1)
    skus = generator.integers(0, product_count, event_count)
    events = {
        "user_id": generator.integers(0, 1_000_000, event_count),
        "timestamp": 1_780_000_000 + numpy.arange(event_count),
        "event_id": numpy.arange(event_count),
        "sku": skus,
    }
    numbers = [sku for sku in range(product_count)]
    titles = [f"Product with an ordinary title number {number}" for number in numbers]
    expected_count = int(numpy.array(["777" in title for title in titles])[skus].sum())
    with Cluster(1, node_options=["--memory-limit", str(memory_limit)]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1.5 * memory_limit)
        events_path, products_path = cluster.directory / "events.parquet", cluster.directory / "products.parquet"
        pyarrow.parquet.write_table(pyarrow.table(events), events_path)
        pyarrow.parquet.write_table(pyarrow.table({"sku": range(product_count), "title": titles}), products_path)
        watchdog.run_command("load", "ads", events_path, "--event-type", "click")
        watchdog.run_command("table", "put", "ads", "products", products_path, "--key", "sku")
        condition = {"property": "products.title", "op": "contains", "value": "777"}
        status, answer = cluster.query("ads", {"type": "count", "events": {"where": [condition]}})
        watchdog.check_nodes("query")
        assert status == 200, f"the count got {status} {answer}"
        assert answer["rows"][0]["events"] == expected_count, f"expected {expected_count} events: {answer['rows']}"


@pytest.mark.slow
def test_attribution_of_every_event_of_bot_is_answered():
    """Each of a bot's ten million events is attributed to all earlier ones by all models, under a limit of 4 GB."""
    with start_bot_cluster() as cluster:
        status, reply = cluster.query("ads", ALL_MODELS_QUERY, timeout=90)
        if status != 200:
            pytest.fail(f"status {status}: {reply}")
