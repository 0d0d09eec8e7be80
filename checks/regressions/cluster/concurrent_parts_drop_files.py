"""If two `load-add` commands for one part overlap in time, both succeed, and the files of one are dropped.

Steps: run `load-add --part 0 stale.csv` and `load-add --part 0 corrected.csv` at the same time, as when a job is restarted
with a corrected file while its first attempt still runs. Both files have 1,000,000 rows. Then commit.
The control runs the two commands one after the other.

Got: both commands exit with 0 and print `"already_finished": false` with their event count. The dataset has the rows of
only one file.
Expected: the command that finishes second fails ("finished with other files or options"), as in the control.

Cause: `load-add` compares fingerprints only when it starts (crates/userseq/src/commands/load_parts.rs). `stage_slice`
(crates/cluster/src/load/staging.rs) acknowledges and discards the slices of a finished part, and `finish_load_part`
(crates/cluster/src/load/mod.rs) compares only the event counts, although each attempt carries its fingerprint.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 1_000_000
VERSIONS = ["stale", "corrected"]


def format_csv(version):
    rows = (f"{index},2026-11-30T10:00:00Z,click,{version}\n" for index in range(ROW_COUNT))
    return "user_id,timestamp,event_type,version\n" + "".join(rows)


def case():
    with Cluster() as cluster:
        paths = [cluster.write_file(f"{version}.csv", format_csv(version)) for version in VERSIONS]
        result = cluster.run_command("load-begin", "ads", paths[0], "--idempotency-key", "nightly")
        assert result.returncode == 0, result.stderr
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            results = list(
                executor.map(
                    lambda path: cluster.run_command("load-add", "ads", "--load", "nightly", "--part", 0, path), paths
                )
            )
        accepted_versions = {version for version, result in zip(VERSIONS, results) if result.returncode == 0}
        result = cluster.run_command("load-commit", "ads", "--load", "nightly", "--parts", 1)
        assert result.returncode == 0, result.stderr
        query = {"type": "count", "breakdown": ["version"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        stored_versions = {row["group"][0] for row in answer["rows"]}
        check(
            stored_versions == accepted_versions,
            f"load-add exited with 0 for {sorted(accepted_versions)}, but the dataset has only {sorted(stored_versions)}",
        )


run_case(case)
