"""The scan of a heavy user ignores `timeout` and a closed connection, and blocks other queries meanwhile.

Promises: a query stops on every node at its `timeout` or when the connection closes.
Steps: three nodes with two scan threads each. Load one bot with ten million events of 200 types, and a small second dataset.
    Run a last-touch attribution of clicks to any earlier event with `"timeout": "2s"`, and retry it after each 504.
    Then measure the CPU time that the nodes use with no query running, and count the small dataset with `"timeout": "5s"`.
Got: `GET /v1/queries` is empty, but the scan threads stay busy until each attempt has finished the bot, and the
    count of 100 events gets 504.
Expected: the scans stop within a few seconds of the 504, and the count succeeds. So it is when the same events belong to
    100,000 users (`--control`).
Cause: cancellation is checked only between units and when a scan's memory grows (crates/engine/src/scan/driver/mod.rs:144,
    crates/engine/src/memory/mod.rs:48). One user is one unit, and `attribute_conversions` never checks it. Hedges start the
    same scan on the other replicas, and the pool (crates/engine/src/pool.rs) cannot preempt a task.
"""

import os
import time
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 10_000_000
USER_COUNT = 100_000 if IS_CONTROL else 1
ATTEMPT_COUNT = 6
MAX_IDLE_CPU_SECONDS = 3
EVENT_TYPES = ["click"] + [f"type_{index}" for index in range(199)]
ATTRIBUTION = {
    "type": "attribution",
    "conversion": {"event": "click"},
    "touches": [{}],
    "breakdown": ["campaign"],
    "timeout": "2s",
}


def get_cpu_seconds(cluster):
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in cluster.pids.values()]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def write_events(path):
    generator, rows = numpy.random.default_rng(1), numpy.arange(EVENT_COUNT)
    type_codes = generator.choice(200, EVENT_COUNT, p=[0.602] + [0.002] * 199).astype("int32")
    campaign_codes = generator.integers(0, 50, EVENT_COUNT, dtype="int32")
    step_micros = 30 * 86_400_000_000 // EVENT_COUNT
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows % USER_COUNT,
                "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * step_micros, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, EVENT_TYPES),
                "campaign": pyarrow.DictionaryArray.from_arrays(campaign_codes, [f"c{index}" for index in range(50)]),
            }
        ),
        path,
    )


def case():
    with Cluster(3, node_options=["--memory-limit", "4GB"]) as cluster:
        write_events(cluster.directory / "ads.parquet")
        small_rows = "".join(f"{user},2026-01-01T00:00:00Z,click\n" for user in range(100))
        small_path = cluster.write_file("small.csv", "user_id,timestamp,event_type\n" + small_rows)
        for name, path in [("ads", cluster.directory / "ads.parquet"), ("small", small_path)]:
            cluster.run_command("load", name, path).check_returncode()
        print("statuses:", [cluster.query("ads", ATTRIBUTION)[0] for _ in range(ATTEMPT_COUNT)])
        time.sleep(10)
        running_queries = [cluster.request("GET", "/v1/queries", index=index)[1]["queries"] for index in range(3)]
        assert running_queries == [[], [], []], running_queries
        start_cpu_seconds = get_cpu_seconds(cluster)
        time.sleep(10)
        idle_cpu_seconds = get_cpu_seconds(cluster) - start_cpu_seconds
        status, response = cluster.query("small", {"type": "count", "timeout": "5s"})
        check(
            idle_cpu_seconds <= MAX_IDLE_CPU_SECONDS and status == 200,
            f"from 10 to 20 s after the last query ended, the nodes used {idle_cpu_seconds:.1f} CPU seconds; "
            f"a count of 100 events then got {status} {response.get('error', '')}",
        )


run_case(case)
