"""A restore into a dataset whose events were erased keeps its later `complete_until`, and marks missing days as complete.

Steps: load an event of March 1 and back the dataset up. Load events of March 2 and 9, delete all events with `erase --before`, and
restore the backup into the same, now empty dataset. With --control, the dataset is dropped instead.

Got: exit 0 without a warning. `complete_until` is March 9, and retention reports 4 complete periods without a returning user,
where the backup's snapshot has 0 complete periods. The dataset lacks the events of those days.
Expected: the snapshot's answers, or a refusal. docs/queries.md: "a restored dataset has that of its backup". docs/backup.md:
"Then every query gives the answers of that snapshot".

Cause: `restore_backup` (crates/backup/src/restore.rs:38) accepts any dataset whose count is 0. Its commit only bounds what the
load adds to `complete_until`, and `record_latest_timestamp` (crates/catalog/src/state/completeness.rs) keeps the earlier maximum.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type\n"
QUERY = {"type": "retention", "start": {"event": "visit"}, "return": {"event": "visit"}, "periods": 3}


def case():
    with Cluster(1) as cluster:

        def run_command(*arguments):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr

        def get_answer():
            status, reply = cluster.query("ads", QUERY)
            assert status == 200, reply
            return {name: reply[name] for name in ("complete_until", "rows")}

        run_command("load", "ads", cluster.write_file("first.csv", HEADER + "ana,2026-03-01,visit\n"))
        expected_answer = get_answer()
        run_command("backup", "ads", cluster.directory / "backup")
        later_rows = "ana,2026-03-02,visit\nana,2026-03-09,visit\n"
        run_command("load", "ads", cluster.write_file("later.csv", HEADER + later_rows))
        if IS_CONTROL:
            run_command("dataset", "drop", "ads", "--yes")
        else:
            run_command("erase", "ads", "--before", "2026-04-01T00:00:00Z", "--yes")
        result = cluster.run_command("restore", "ads", cluster.directory / "backup")
        if result.returncode != 0:
            assert not IS_CONTROL and "restore into a new" in result.stderr, result.stderr
            return
        answer = get_answer()
        check(answer == expected_answer, f"the restored dataset answers {answer}, expected {expected_answer}")


run_case(case)
