"""After the upgrade from 0.2.0, reloading the same Parquet file doubles some events with a float32.

Steps: with release 0.2.0 (USERSEQ_0_2_0_BIN), load a Parquet file of 200,000 events without `event_id` whose float32
`bid` is random below 100. Upgrade, and load the same file again, as the changelog advises. `--control` rounds the bids
to cents.

Got: exit 0, and the dataset has 200,015 events. 0.2.0 stored the bid 18.1015625 as 18.101562, and this
release reads it as 18.101563.

Expected: 200,000 events, or a refusal. CHANGELOG.md, Upgrading from 0.2.0: "Load a file again to give its events the
further places; that adds no event."

Cause: a float halfway between its two shortest spellings now rounds up, where 0.2.0 rounded to even, and
crates/formats/src/respellings.rs does not list that as a changed reading. It is the rounding of the known
`float_tie_doubles_across_formats`, and so a regression. A return to even doubles the events that 0.3.0 has stored,
unless the reload check covers them.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

ROW_COUNT = 200_000


def case():
    bids = np.random.default_rng(1).uniform(0, 100, ROW_COUNT)
    bids[0] = 18.1015625
    table = pa.table(
        {
            "user_id": np.arange(ROW_COUNT),
            "timestamp": ["2026-11-01T10:00:00Z"] * ROW_COUNT,
            "event_type": ["impression"] * ROW_COUNT,
            "bid": (bids.round(2) if IS_CONTROL else bids).astype(np.float32),
        }
    )
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        path = cluster.directory / "events.parquet"
        pq.write_table(table, path)
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "0.2.0" in result.stderr, result.stderr
        status, body = cluster.query("ads", {"type": "count"})
        assert status == 200, body
        event_count = body["rows"][0]["events"]
        check(event_count == ROW_COUNT, f"the dataset has {event_count} events after the reload, expected {ROW_COUNT}")


run_case(case)
