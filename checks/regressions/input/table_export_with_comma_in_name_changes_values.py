"""The CSV export of a table reads back with other values if its only column beside the key has a comma in its name.

Steps: put a table with the `string` column `Version, major` and the values `1.1` and `1.10`. Export it as CSV, and put that file.
Got: exit 0. The column is a `decimal`, and both rows have 1.1.
Expected: "Exports read back through `put` with the same values" (docs/tables.md).
Cause: `QuoteStyle::detect` (crates/formats/src/text/table_csv.rs) recognises an export by a name whose quotes are optional, and the
writer has no other mark if every name needs its quotes.
Control: the column is `Version major`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

COLUMN = "Version major" if IS_CONTROL else "Version, major"


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        rows = [{"user_id": "ana", COLUMN: "1.1"}, {"user_id": "bob", COLUMN: "1.10"}]
        source_path = cluster.write_file("source.ndjson", "".join(json.dumps(row) + "\n" for row in rows))
        csv_path, result_path = cluster.directory / "export.csv", cluster.directory / "result.ndjson"
        for arguments in [
            ("put", "ads", "first", source_path, "--key", "user_id"),
            ("export", "ads", "first", csv_path),
            ("put", "ads", "second", csv_path, "--key", "user_id"),
            ("export", "ads", "second", result_path),
        ]:
            result = cluster.run_command("table", *arguments)
            assert result.returncode == 0, result.stderr
        stored_rows = sorted(map(json.loads, result_path.read_text().splitlines()), key=lambda row: row["user_id"])
        check(stored_rows == rows, f"the export {csv_path.read_text()!r} was read as {stored_rows}")


run_case(case)
