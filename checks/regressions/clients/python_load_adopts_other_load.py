"""Python's `load` returns the commit of another load, and stores none of its rows, if `load-begin` used its key.

Steps: `load-begin --idempotency-key KEY` and `load-add --part 0` stage 100 clicks. In one dataset `load-commit` commits them;
in a second the load stays open. Then `client.load(dataset, frame, idempotency_key=KEY)` loads 30 purchases into each.
Got: both calls return a `Commit` with `event_count` 100, and neither dataset has a purchase. The second call also commits
the open load, although its other parts may be missing.
Expected: `RequestError` (409), or the 30 purchases in the dataset.
Cause: `load-begin` sends no fingerprint, and `IdempotencyKey::conflicts_with` (crates/catalog/src/state/idempotency.rs) needs
two. `Client._run_load` (python/src/userseq/client.py:321 and :325) then accepts any `committed` and any `finished_parts`.
Control: `client.load` uses another key.
Needs: the Python packages `userseq` and `pyarrow`.
"""

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

KEY, PURCHASE_COUNT = "2026-11-30", 30


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def case():
    with Cluster() as cluster:
        rows = "".join(f"user{index},2026-11-30T10:00:00Z,click\n" for index in range(100))
        clicks_path = cluster.write_file("clicks.csv", f"user_id,timestamp,event_type\n{rows}")
        frame = pa.Table.from_pylist(
            [
                {"user_id": f"user{index}", "timestamp": "2026-11-30T11:00:00Z", "event_type": "purchase"}
                for index in range(PURCHASE_COUNT)
            ]
        )
        client, problems = userseq.Client(cluster.urls), []
        for dataset in ["committed", "open"]:
            run_checked_command(cluster, "load-begin", dataset, clicks_path, "--idempotency-key", KEY)
            run_checked_command(cluster, "load-add", dataset, "--load", KEY, "--part", 0, clicks_path)
            if dataset == "committed":
                run_checked_command(cluster, "load-commit", dataset, "--load", KEY, "--parts", 1)
            try:
                commit = client.load(dataset, frame, idempotency_key=f"{KEY}-late" if IS_CONTROL else KEY)
            except userseq.RequestError as error:
                assert not IS_CONTROL, error
                continue
            query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": commit.sequence}
            purchase_count = sum(row["events"] for row in cluster.query(dataset, query)[1]["rows"])
            if purchase_count != PURCHASE_COUNT:
                problems.append(
                    f"key of the {dataset} load: load returned event_count={commit.event_count}, and "
                    f"{purchase_count} of {PURCHASE_COUNT} purchases are stored"
                )
        check(not problems, "; ".join(problems))


run_case(case)
