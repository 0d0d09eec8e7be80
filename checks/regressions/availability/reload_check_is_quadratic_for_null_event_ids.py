"""A write takes quadratic time if many events of one user and timestamp have an `event_id` such as `NULL`.

Steps: load 15,000 clicks of a bot on one date, with distinct URLs and the event id NULL, as a database exports a missing one.
Load 15,000 others.
Got: the second load takes over 20 s. With 3,000 rows each it takes 3.6 s.
Expected: about a second, as on dad39a8 (brief: a bot can have ten million events).
Cause: `get_stable_values` (crates/formats/src/reload.rs:243) omits every property once `event_id` is respelled. Stored rows
without an id thus still share one stable hash, and `check_row` builds the identity of each for every new row.
Control: the missing ids are empty fields.
"""

import subprocess

from harness import IS_CONTROL, BugFound, Cluster, check, run_case

ROW_COUNT = 15_000
TIMEOUT_SECONDS = 20


def case():
    event_id = "" if IS_CONTROL else "NULL"
    with Cluster(1) as cluster:
        for first_index in (0, ROW_COUNT):
            rows = "".join(f"bot,2026-11-01,click,{event_id},/p{first_index + index}\n" for index in range(ROW_COUNT))
            path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,event_id,url\n" + rows)
            try:
                result = cluster.run_command("load", "ads", path, timeout=TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                raise BugFound(f"a load of {ROW_COUNT} rows takes over {TIMEOUT_SECONDS} s") from None
            assert result.returncode == 0, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 2 * ROW_COUNT, f"the dataset has {event_count} events")


run_case(case)
