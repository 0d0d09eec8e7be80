"""A list such as `38,40` in a `string` column makes a load refuse the ordinary decimal `1.125` of another file.

Steps: `sizes` is a declared `string` and `rate` a decimal. One `load` has two comma-delimited files. The first has the sizes
`"38,40"` and the rate `3`. The second has the rates `2.5` and `1.125`. No numeric column has a comma.
Got: exit 1, 'value "1.125": the number is ambiguous'. The same rows load from one file, and each file loads by itself.
Expected: exit 0 and the rate 1.125: "the other numbers of the column decide, then those of the other numeric columns"
(docs/loading.md).
Cause: `join_surveys_lazily` (crates/formats/src/survey.rs:36) takes each file's proof from `join_number_evidence(|_| false)`, which
includes the dataset's string columns, and `Survey::get_decimal_separator` then returns `None` for every column.
Control: the rows are in one file.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,sizes,rate\n"
FIRST_ROWS = 'ana,2026-11-02T09:00:00Z,view,"38,40",3\n'
SECOND_ROWS = "bob,2026-11-02T09:00:00Z,buy,42,2.5\ncem,2026-11-02T09:00:00Z,buy,44,1.125\n"


def case():
    with Cluster(1) as cluster:
        properties = {"sizes": "string", "rate": "decimal"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        contents = [FIRST_ROWS + SECOND_ROWS] if IS_CONTROL else [FIRST_ROWS, SECOND_ROWS]
        paths = [cluster.write_file(f"{index}.csv", HEADER + rows) for index, rows in enumerate(contents)]
        result = cluster.run_command("load", "ads", *paths)
        check(result.returncode == 0, f"exit {result.returncode}: {result.stderr.strip()}")
        total = cluster.query("ads", {"type": "count", "sum": "rate"})[1]["rows"][0]["sum"]
        check(total == 6.625, f"the sum of rate is {total}, expected 6.625")


run_case(case)
