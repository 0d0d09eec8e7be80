"""`load-add` accepts a part whose text overturns the date reading of an earlier part, so the values differ from those of `load`.

Steps: a `string` property has `13/03/2026` in one CSV file and `TBD` in another. Each is one part of a load.
Got: both parts are accepted, and `2026-03-13` is stored. One `load` of both files stores `13/03/2026`.
Expected: the same values or a refusal: "`load-add` refuses CSV files that contradict the reading of an earlier part"
(docs/loading.md).
Cause: `are_dates_text` (crates/formats/src/parse/respell.rs) records no reading for a part that has text and no such date.
Control: the second file also has a date.
"""

from harness import IS_CONTROL, Cluster, check, run_case

VALUES = [["13/03/2026"], ["TBD", "14/03/2026"] if IS_CONTROL else ["TBD"]]


def case():
    with Cluster(1) as cluster:
        paths = []
        for part, values in enumerate(VALUES):
            rows = "".join(f"ana,2026-11-01,buy,{value}\n" for value in values)
            paths.append(cluster.write_file(f"{part}.csv", f"user_id,timestamp,event_type,due\n{rows}"))
        assert cluster.run_command("load", "whole", *paths).returncode == 0
        assert cluster.run_command("load-begin", "parts", *paths, "--idempotency-key", "day").returncode == 0
        for part, path in enumerate(paths):
            result = cluster.run_command("load-add", "parts", "--load", "day", "--part", part, path)
            if "an earlier one" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "parts", "--load", "day", "--parts", 2).returncode == 0
        replies = [cluster.query(name, {"type": "count", "breakdown": ["due"]})[1] for name in ("whole", "parts")]
        expected, actual = (sorted(row["group"] for row in reply["rows"]) for reply in replies)
        check(actual == expected, f"the parts stored {actual}, and one load {expected}")


run_case(case)
