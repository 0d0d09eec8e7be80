"""The Markov model allocates outside the query budget while it scans one user, so queries over bots end the node.

Promises: no query exhausts a node's memory: 413 over 1/4 of `--memory-limit`, 429 over 1/2 for all.
Steps: one node with `--memory-limit 1GB` and eight threads. A watchdog stands in for the kernel's OOM killer: it kills the
    node if its anonymous memory exceeds 1.5 times the limit. Load two bots of ten million events with 5,000 campaigns. Send
    four `markov` attributions by campaign at once. They have more than the 200 groups that the model allows.
Got: each scan takes about 400 MB for each bot before the budget is checked. Together they reach over 2.5 GB.
Expected: each query gets 400, 413 or 429 within the budget, as when the events belong to 100,000 users (`--control`).
Cause: `Counts::add_transitions` (crates/engine/src/analyses/attribution/journeys.rs:57) grows a hash map of group pairs without
    `charge_growth`. Its size is measured only after the user, and the limit of 200 groups only at the end of the query.
"""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

EVENT_COUNT, CAMPAIGN_COUNT, QUERY_COUNT = 20_000_000, 5_000, 4
USER_COUNT = 100_000 if IS_CONTROL else 2
MAX_RESIDENT_BYTES = 1_500_000_000
QUERY = {
    "type": "attribution",
    "conversion": {"event": "purchase"},
    "touches": [{"event": "impression"}],
    "breakdown": ["campaign"],
    "models": ["markov"],
    "cache": False,
}


def get_anonymous_bytes(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * 1024
    except (OSError, AttributeError):
        return 0


def enforce_memory_cap(cluster, stop_event, peak_bytes):
    while not stop_event.wait(0.02):
        for index, pid in list(cluster.pids.items()):
            peak_bytes[0] = max(peak_bytes[0], byte_count := get_anonymous_bytes(pid))
            if byte_count > MAX_RESIDENT_BYTES:
                cluster.signal_node(index, 9)


def list_exited_nodes(cluster):
    return [index for index, pid in cluster.pids.items() if has_exited(pid)]


def write_events(path):
    generator, rows = numpy.random.default_rng(1), numpy.arange(EVENT_COUNT)
    type_codes = generator.choice(2, EVENT_COUNT, p=[0.999, 0.001]).astype("int32")
    campaign_codes = generator.integers(0, CAMPAIGN_COUNT, EVENT_COUNT, dtype="int32")
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows % USER_COUNT,
                "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * 125_000, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, ["impression", "purchase"]),
                "campaign": pyarrow.DictionaryArray.from_arrays(
                    campaign_codes, [f"c{index}" for index in range(CAMPAIGN_COUNT)]
                ),
            }
        ),
        path,
    )


def case():
    with Cluster(1, node_options=["--memory-limit", "1GB"], thread_count=8) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            write_events(cluster.directory / "events.parquet")
            cluster.run_command("load", "ads", cluster.directory / "events.parquet").check_returncode()
            with ThreadPoolExecutor(QUERY_COUNT) as executor:
                statuses = list(executor.map(lambda _: cluster.query("ads", QUERY, timeout=90)[0], range(QUERY_COUNT)))
            print(f"statuses: {statuses}; peak memory: {peak_bytes[0]} bytes")
            check(
                peak_bytes[0] <= MAX_RESIDENT_BYTES and not list_exited_nodes(cluster),
                f"the node exited or exceeded {MAX_RESIDENT_BYTES} bytes; statuses: {statuses}",
            )
            check(set(statuses) <= {400, 413, 429}, f"expected only 400, 413 or 429; statuses: {statuses}")
        finally:
            stop_event.set()


run_case(case)
