"""A range replacement that would correct events that 0.2.0 misread is refused as a duplication.

Steps: with release 0.2.0 (USERSEQ_0_2_0_BIN), load a day whose user id is spelled `101.0`. Upgrade, and load the same
file with `--replace-from` and `--replace-to` for that day. `--control` spells the id `101`.

Got: exit 1, "loading it again would duplicate it; load the files into a new dataset", although the commit would delete
the stored event.

Expected: the day is replaced, and has one event. CHANGELOG.md: such files are refused "where they would duplicate its
events".

Cause: `stage_part` (crates/loader/src/lib.rs:109) calls `check_reload` for every load, also for one that replaces the
range of the events that it finds. So do the server's `parse_events` and S3 loads.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

USER_ID = "101" if IS_CONTROL else "101.0"
RANGE_OPTIONS = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        path = cluster.write_file("day.csv", f"user_id,timestamp,event_type\n{USER_ID},2026-11-01T10:00:00Z,click\n")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path, *RANGE_OPTIONS)
        check(result.returncode == 0, f"the replacement fails: {result.stderr.strip()}")
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 1, f"the dataset has {event_count} events, expected 1")


run_case(case)
