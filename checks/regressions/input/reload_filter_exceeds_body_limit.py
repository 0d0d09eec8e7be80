"""A valid file with daily timestamps and float-formatted ids cannot be loaded: its duplicate lookup gets 413.

Steps: `load` a CSV of a million rows for 25,000 users on one date, whose `user_id` pandas wrote as `101.0`, into a new dataset.
Got: exit status 1, since a request body is too large. Nothing is loaded.
Expected: a million events.
Cause: `ReloadFilter::split_range` (crates/formats/src/reload/filter.rs) limits the keys of a request, but the filter has an entry
of about 85 bytes of JSON for each reading of each row, so it exceeds `MAX_EVENT_BODY_BYTES`.
Control: the ids are written as `101`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    suffix = "" if IS_CONTROL else ".0"
    rows = (f"{index // 40}{suffix},2026-11-01,impression,{index}\n" for index in range(1_000_000))
    with Cluster(1) as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + "".join(rows))
        result = cluster.run_command("load", "ads", path)
        check(result.returncode == 0, f"load exited with {result.returncode}: {result.stderr.strip()}")


run_case(case)
