"""The rows that `--rejected-rows` skipped for an empty `user_id` cannot be loaded once they are corrected.

Steps: create a dataset from a file with `--rejected-rows`. One row lacks its `user_id`, and has the only postcode with a leading
zero (or the only SKU with a letter, or the only date `TBD`). Fill in the id, and load the file again.
Got: the second load fails. `code` is an `integer` for good, or its dates were respelled and now "would duplicate". For the postcode
and the SKU, the list of rejected rows names `code`, whose value is correct, and not the empty `user_id`.
Expected: the list names `user_id`, and the corrected file adds the row, as with 0637e08 and dad39a8.
Cause: an undone fix (journal/bugs/bug-rejected-row-types-file-property.md) discarded the type evidence of every skipped row, also of
one whose properties are intact.
Control: the first file has the id too.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

TEXT = "user_id,timestamp,event_type,code\n1,2026-11-01,buy,{1}\n{0},2026-11-01,buy,{2}\n"
VALUES = {"postcodes": ("94107", "02134"), "skus": ("1001", "1001-B"), "dates": ("01/13/2026", "TBD")}


def case():
    problems = []
    with Cluster(1) as cluster:
        for name, values in VALUES.items():
            path = cluster.write_file(f"{name}.csv", TEXT.format(2 if IS_CONTROL else "", *values))
            rejected_path = path.with_suffix(".json")
            cluster.run_command("load", name, path, "--rejected-rows", rejected_path).check_returncode()
            if not IS_CONTROL and (column := json.loads(rejected_path.read_text())["column"]) != "user_id":
                problems.append(f"{name}: the row is rejected for the column {column!r}")
            result = cluster.run_command("load", name, cluster.write_file(path.name, TEXT.format(2, *values)))
            if result.returncode:
                problems.append(f"{name}: {result.stderr.strip()}")
    check(not problems, "\n".join(problems))


run_case(case)
