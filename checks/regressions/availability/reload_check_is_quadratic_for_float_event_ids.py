"""A write takes quadratic time if many events of one user and timestamp have ids such as `101.0`.

Steps: load 20,000 clicks of a bot on one date, with event ids as pandas writes them beside a null. Load 20,000 others.
Got: the second load takes over 20 s. With 4,000 rows each it takes 4 s, and with 8,000 it takes 18 s.
Expected: about a second, as on dad39a8 (brief: a bot can have ten million events).
Cause: `get_stable_values` (crates/formats/src/reload.rs) omits a respelled `event_id` and every property, so all stored
rows of the key share one stable hash. `check_row` then builds and compares the identity of each for every new row.
Control: the ids are written as integers.
"""

import subprocess

from harness import IS_CONTROL, BugFound, Cluster, check, run_case

ROW_COUNT = 20_000
TIMEOUT_SECONDS = 20


def case():
    suffix = "" if IS_CONTROL else ".0"
    with Cluster(1) as cluster:
        for first_id in (100, 100 + ROW_COUNT):
            rows = "".join(f"bot,2026-11-01,click,{first_id + index}{suffix}\n" for index in range(ROW_COUNT))
            path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,event_id\n" + rows)
            try:
                result = cluster.run_command("load", "ads", path, timeout=TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                raise BugFound(f"a load of {ROW_COUNT} rows takes over {TIMEOUT_SECONDS} s") from None
            assert result.returncode == 0, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 2 * ROW_COUNT, f"the dataset has {event_count} events")


run_case(case)
