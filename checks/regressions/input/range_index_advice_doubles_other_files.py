"""The formerly documented way to reload a file with a `RangeIndex` doubles the events of the other files of its directory.

Steps: pandas writes two days with the index `event_id`. The ids of one are consecutive, and a `RangeIndex`; the other has
a gap, and so a column. Release 0.3.0 loads the directory. Upgrade, and load it again, with `--rename event_id=` if the
error advises that "as release 0.3.0 did".
Result: 9 events. The option also drops the ids of the second file, which 0.3.0 kept.
Expected: 6, since loading a file twice adds nothing (docs/loading.md: Columns; CHANGELOG.md), or a refusal.
Cause: an undone fix (journal/bugs/bug-parquet-range-index-loses-event-ids.md) advised an option that applies to every file of the load.
Control: both files have a `RangeIndex`.
"""

import pandas as pd

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def run_test():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        directory = cluster.directory / "days"
        directory.mkdir()
        for day, ids in [(1, range(1, 4)), (2, range(4, 7) if IS_CONTROL else [4, 5, 9])]:
            columns = {"user_id": ["a", "b", "c"], "timestamp": f"2026-01-0{day}T00:00:00Z", "event_type": "click"}
            pd.DataFrame(columns, index=pd.Index(ids, name="event_id")).to_parquet(directory / f"{day}.parquet")
        cluster.run_command("load", "ads", directory, check=True)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        if '--rename "event_id="' in cluster.run_command("load", "ads", directory).stderr:
            cluster.run_command("load", "ads", directory, "--rename", "event_id=")
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 6, f"6 events count as {event_count}")


run_case(run_test)
