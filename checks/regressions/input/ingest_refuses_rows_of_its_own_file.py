"""`ingest` commits a part of a valid file, and then refuses the rest because of a row that it has just sent.

Steps: declare `medium` a `string`. Ingest a CSV file of 300,000 rows without an `event_id`, sorted by medium. A user has two page
views in one second: the first row has no medium, and a late one has `none`.
Got: the command stops midway with "is stored with medium null", and every repeat stops there too. `load` takes the same file whole
into an empty dataset, but now refuses it as well. dad39a8 does the same.
Expected: all rows are stored. "A file is validated whole before any of it is sent" (docs/cli.md), and the same rules "hold for
`load`, `load-add`, `ingest`" (docs/loading.md).
Cause: `send_batches` (crates/userseq/src/commands/ingest.rs) runs `check_reload` for each batch after the earlier ones have
committed, so a row of the same file counts as an earlier reading.
Control: the late row has `organic`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 300_000


def case():
    rows = [("ana", ""), *((index, "cpc") for index in range(ROW_COUNT)), ("ana", "organic" if IS_CONTROL else "none")]
    lines = "".join(f"{user_id},1793520000,page_view,{medium}\n" for user_id, medium in rows)
    with Cluster(1) as cluster:
        cluster.run_command("dataset", "put", "ads", "medium=string", check=True)
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,medium\n" + lines)
        results = [cluster.run_command(command, "ads", path) for command in ["ingest", "ingest", "load"]]
        errors = [result.stderr for result in results if result.returncode]
        check(not errors, f"{len(errors)} of {len(results)} commands refuse a valid file: {errors[:1]}")


run_case(case)
