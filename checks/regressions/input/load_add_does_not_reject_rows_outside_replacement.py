"""`load-add --rejected-rows` fails on a row outside the replaced range, instead of skipping it.

Promise: "A row outside the range is invalid, like any bad row" (docs/deletion.md), and `--rejected-rows` loads the
valid rows and writes the others to a file.

Steps: `load-begin --replace-from 2026-11-02 --replace-to 2026-11-03`, then `load-add --rejected-rows` with one row of
that day and one of November 4. With --control the same file goes to `load` with the same options.

Got: exit 1 with "slice 0 of part 0: a row has timestamp ...", which names no file or row. `load` skips the row.
Expected: exit 0, and the row in the file of rejected rows.

Cause: `AddArguments::run` (crates/userseq/src/commands/load_parts.rs) does not set `ReadOptions::replaced_range`, and
the reply to `begin_load` lacks the range, so only the node finds the row.
"""

from harness import IS_CONTROL, Cluster, check, run_case

RANGE_OPTIONS = ["--replace-from", "2026-11-02", "--replace-to", "2026-11-03", "--yes"]
CONTENT = "user_id,timestamp,event_type\ninside,2026-11-02T10:00:00Z,click\noutside,2026-11-04T10:00:00Z,click\n"


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rejected_path = cluster.directory / "rejected.csv"
        inputs = ["--rejected-rows", rejected_path, cluster.write_file("day.csv", CONTENT)]
        if IS_CONTROL:
            result = cluster.run_command("load", "ads", *RANGE_OPTIONS, *inputs)
        else:
            assert cluster.run_command("load-begin", "ads", "--idempotency-key", "fix", *RANGE_OPTIONS).returncode == 0
            result = cluster.run_command("load-add", "ads", "--load", "fix", "--part", 0, *inputs)
        check(result.returncode == 0, f"the command exited with {result.returncode}: {result.stderr}")
        check("outside" in rejected_path.read_text(), "the file of rejected rows lacks the row outside the range")


run_case(case)
