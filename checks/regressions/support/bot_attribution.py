"""The costliest attribution of one user."""

from contextlib import contextmanager

import numpy
import pyarrow
import pyarrow.parquet

from support.harness import Cluster

MODELS = ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"]
ALL_MODELS_QUERY = {
    "type": "attribution",
    "conversion": {},
    "touches": [{}],
    "breakdown": ["campaign"],
    "models": MODELS,
}


@contextmanager
def start_bot_cluster():
    """Start one node whose dataset `ads` has one user with ten million events of 200 types."""
    generator, rows = numpy.random.default_rng(1), numpy.arange(10_000_000)
    type_codes = generator.integers(0, 200, len(rows), dtype="int32")
    columns = {
        "user_id": rows * 0,
        "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * 250_000, pyarrow.timestamp("us", "UTC")),
        "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, [f"type_{index}" for index in range(200)]),
        "campaign": generator.integers(0, 50, len(rows)),
    }
    with Cluster(1, ["--memory-limit", "4GB"], thread_count=8) as cluster:
        pyarrow.parquet.write_table(pyarrow.table(columns), cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
        yield cluster
