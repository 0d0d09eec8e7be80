"""Idle cached lookup tables make a lone query on a healthy node fail with 503 `partition_unavailable`.

Steps, on one node with `--memory-limit 400MB`:
1. Put three lookup tables of about 70 MB each. Each is within the limit of 1/4 of `--memory-limit`.
2. Count by a column of each table, one query after another, in two passes.
With --control, the queries are 12 s apart, and there is one pass.

Got: 503 "no replica of hash range ... can answer (table "third": the running queries use all 200000000 bytes ...)", although no
other query runs and no partition is unavailable. Replacing one such table twice within 10 s has the same effect.
Expected: 200, since the idle tables can be evicted; or the documented 429.

Cause: `evict_tables` (crates/cluster/src/query/tables.rs:109) runs only every 10 s, and not when a reservation fails.
"""

import random
import time

from harness import IS_CONTROL, Cluster, check, run_case

TABLE_NAMES = ["first", "second", "third"]
KEY_COUNT = 260_000


def case():
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,campaign\nana,1790000000,click,c1\n"
        )
        assert cluster.run_command("load", "ads", events_path).returncode == 0
        rows = "".join(f"c{index},a{index % 3},x{random.getrandbits(1000):0250x}\n" for index in range(KEY_COUNT))
        table_path = cluster.write_file("table.csv", "campaign,advertiser,description\n" + rows)
        for name in TABLE_NAMES:
            process = cluster.run_command("table", "put", "ads", name, table_path, "--key", "campaign")
            assert process.returncode == 0, process.stderr
        for name in TABLE_NAMES * (1 if IS_CONTROL else 2):
            status, answer = cluster.query("ads", {"type": "count", "breakdown": [f"{name}.advertiser"]})
            assert status in (200, 429, 503), (status, answer)
            check(status != 503, f"the only running query got 503: {answer}")
            time.sleep(12 if IS_CONTROL else 0)


run_case(case)
