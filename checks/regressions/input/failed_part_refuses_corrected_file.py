"""A `load-add` that fails on a bad row leaves its readings in the load, which then refuses the corrected file and other parts.

Steps: part 0 is two concatenated CSV files with dates such as `13/03/2026`, so it repeats the header after the first slice.
`load-add` fails on that row. Add the file without that line as part 0, and a valid file as part 1.
Got: both fail with 'this part implies "date" and an earlier one "text"', although no part is finished. dad39a8 accepts both.
Expected: "Every step can be repeated", and "a part counts once it is complete" (docs/cli.md).
Cause: `load-add` records its readings before the upload (crates/userseq/src/commands/load_parts.rs:122), and
`RecordLoadReadings` (crates/catalog/src/state/readings.rs) keeps them for the load, without their part or attempt.
Control: the repeated header is the first row, so the command fails before it records anything.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,event_id,signup_date\n"
# More than one slice.
ROW_COUNT = 2_500_000


def case():
    rows = "".join(f"{index},1793520000,click,1,13/03/2026\n" for index in range(ROW_COUNT))
    last_row = "ana,1793520000,click,1,14/03/2026\n"
    with Cluster(1) as cluster:

        def add_part(part, content):
            path = cluster.write_file(f"part-{part}.csv", HEADER + content)
            return cluster.run_command("load-add", "ads", "--load", "night", "--part", part, path)

        cluster.run_command("dataset", "put", "ads", "signup_date=string", check=True)
        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        result = add_part(0, (HEADER + rows if IS_CONTROL else rows + HEADER) + last_row)
        assert 'column "timestamp"' in result.stderr, result
        results = [add_part(0, rows + last_row), add_part(1, last_row.replace("ana", "ben"))]
        errors = [result.stderr for result in results if result.returncode]
        check(not errors, f"valid parts are refused: {errors}")


run_case(case)
