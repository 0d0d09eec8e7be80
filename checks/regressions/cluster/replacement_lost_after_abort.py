"""After its load is aborted or expires, `load-add` and `load-commit` succeed and commit without the replacement.

Steps: load 100 events of 2026-11-02. Run `load-begin --replace-from 2026-11-02 --replace-to 2026-11-03`. Discard that load
with `load-abort`; the idle timeout of one hour leaves the same catalog state. Run `load-add` with the 100 corrected events
and `load-commit --parts 1`. The control leaves out `load-abort`.

Got: both commands exit with 0 and print no warning. The day has 200 events, the old and the corrected ones.
Expected: `load-add` or `load-commit` fails because the load does not exist, or the day has only the corrected events.

Cause: `LoadName::open_load` (crates/userseq/src/commands/load_parts.rs) looks the load up with `begin_load`, which opens a
new load without a replacement if no load has the key. `AbortLoad` and `ExpireLoads` (crates/catalog/src/state/loads.rs)
remove the load with its key.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def format_csv(version):
    rows = (f"user{index},2026-11-02T10:00:00Z,purchase,{version}\n" for index in range(100))
    return "user_id,timestamp,event_type,version\n" + "".join(rows)


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def case():
    with Cluster() as cluster:
        run_successfully(cluster, "load", "ads", cluster.write_file("old.csv", format_csv("old")))
        corrected_path = cluster.write_file("corrected.csv", format_csv("corrected"))
        run_successfully(
            cluster,
            "load-begin",
            "ads",
            "--idempotency-key",
            "fix",
            "--yes",
            "--replace-from",
            "2026-11-02",
            "--replace-to",
            "2026-11-03",
        )
        if not IS_CONTROL:
            run_successfully(cluster, "load-abort", "ads", "--load", "fix")
        if cluster.run_command("load-add", "ads", "--load", "fix", "--part", 0, corrected_path).returncode != 0:
            return
        result = cluster.run_command("load-commit", "ads", "--load", "fix", "--parts", 1)
        if result.returncode != 0:
            return
        query = {"type": "count", "breakdown": ["version"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        counts = {row["group"][0]: row["events"] for row in answer["rows"]}
        check(counts == {"corrected": 100}, f"load-commit exited with 0, and the events by version are {counts}")


run_case(case)
