"""A funnel that needs seconds of CPU time on the dataset `ads`, beside the dataset `small` of one event."""

from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

from support.harness import Cluster

EVENT_COUNT = 10_000_000
USER_COUNT = 100_000
STEPS = [{"where": [{"property": "score", "op": "ge", "value": step}]} for step in range(32)]
FUNNEL = {
    "type": "funnel",
    "steps": STEPS,
    "breakdown": ["campaign"],
    "time_to_convert": True,
    "cache": False,
    "timeout": "1h",
}


def write_events(path: Path) -> None:
    generator, rows = numpy.random.default_rng(1), numpy.arange(EVENT_COUNT)
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows % USER_COUNT,
                "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * 250_000, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays(numpy.zeros(EVENT_COUNT, "int32"), ["click"]),
                "campaign": generator.integers(0, 50, EVENT_COUNT),
                "score": generator.integers(0, 100, EVENT_COUNT),
            }
        ),
        path,
    )


def count_running_queries(cluster: Cluster) -> int:
    return len(cluster.request("GET", "/v1/queries")[1]["queries"])


def load_datasets(cluster: Cluster) -> None:
    write_events(cluster.directory / "ads.parquet")
    small_path = cluster.write_file("small.csv", "user_id,timestamp,event_type\n7,2026-01-01T00:00:00Z,click\n")
    for name, path in [("ads", cluster.directory / "ads.parquet"), ("small", small_path)]:
        cluster.run_checked_command("load", name, path)
