"""A count with one condition on a text column of a lookup table of 10 MB gets 413 on a node with `--memory-limit 1GB`.

Steps: load 6 million events over 200,000 products, and a table with each product's title of about 45 bytes. Count the events whose
title contains "777". `--control` gives the titles 20 distinct values.

Got: 413 "the query exceeds its memory budget of 250000000 bytes on one node; use a smaller limit, fewer breakdown properties ...",
although the query has neither a limit nor a breakdown.

Expected: the count. It was answered before mappings were charged, with the node's memory below its limit.

Cause: every run has its own mapping, with its own copy of the titles that occur in it. `derive_fields` keeps the mappings of all runs
until the scan ends and charges their sum, so the charge is the size of the column times the number of runs.
"""

import numpy
import pyarrow
import pyarrow.parquet
from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, PRODUCT_COUNT, MEMORY_LIMIT = 6_000_000, 200_000, 1_000_000_000


def case() -> None:
    generator = numpy.random.default_rng(1)
    skus = generator.integers(0, PRODUCT_COUNT, EVENT_COUNT)
    events = {
        "user_id": generator.integers(0, 1_000_000, EVENT_COUNT),
        "timestamp": 1_780_000_000 + numpy.arange(EVENT_COUNT),
        "event_id": numpy.arange(EVENT_COUNT),
        "sku": skus,
    }
    numbers = [770 + sku % 20 if IS_CONTROL else sku for sku in range(PRODUCT_COUNT)]
    titles = [f"Product with an ordinary title number {number}" for number in numbers]
    expected_count = int(numpy.array(["777" in title for title in titles])[skus].sum())
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT)]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1.5 * MEMORY_LIMIT)
        events_path, products_path = cluster.directory / "events.parquet", cluster.directory / "products.parquet"
        pyarrow.parquet.write_table(pyarrow.table(events), events_path)
        pyarrow.parquet.write_table(pyarrow.table({"sku": range(PRODUCT_COUNT), "title": titles}), products_path)
        watchdog.run_command("load", "ads", events_path, "--event-type", "click")
        watchdog.run_command("table", "put", "ads", "products", products_path, "--key", "sku")
        condition = {"property": "products.title", "op": "contains", "value": "777"}
        status, answer = cluster.query("ads", {"type": "count", "events": {"where": [condition]}})
        watchdog.check_nodes("query")
        check(status == 200, f"the count got {status} {answer}")
        check(answer["rows"][0]["events"] == expected_count, f"expected {expected_count} events: {answer['rows']}")


run_case(case)
