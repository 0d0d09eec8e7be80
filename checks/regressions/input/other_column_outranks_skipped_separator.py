"""With `--rejected-rows`, the price `1.250` is stored as 1.25 although its own column has `2.500,50`.

Steps: declare `price` and `latitude` as decimals. Load a semicolon-delimited file with German prices and latitudes such as 52.52.
The row with the price 2.500,50 has no `user_id`, and is skipped. Then correct that row, and load the file again.
Got: the price is 1.25, and the corrected file is refused because it reads 1250.
Expected: 1250, as with 0637e08 and dad39a8. A column's own values settle its separator before those of other columns do, and a
skipped row shows the conventions of its writer (docs/loading.md, Errors). No valid row of `price` proves a separator.
Cause: an undone fix (journal/bugs/bug-rejected-row-types-file-property.md) preferred the valid rows of any other column to the skipped
rows of the column itself, and did not treat their contradiction as ambiguous.
Control: that row has its `user_id` in the first load too.
"""

import csv
import io

from harness import IS_CONTROL, Cluster, check, run_case

TEXT = "user_id;timestamp;event_type;price;latitude\n1;2026-11-01;buy;1.250;52.52\n{};2026-11-01;buy;2.500,50;48.13\n"


def case():
    with Cluster(1) as cluster:
        properties = {"price": "decimal", "latitude": "decimal"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        path = cluster.write_file("events.csv", TEXT.format(2 if IS_CONTROL else ""))
        cluster.run_command("load", "ads", path, "--rejected-rows", path.with_suffix(".json")).check_returncode()
        export = cluster.request("GET", "/v1/datasets/ads/export?format=csv")[1].decode()
        prices = {float(row["price"]) for row in csv.DictReader(io.StringIO(export))}
        result = cluster.run_command("load", "ads", cluster.write_file("corrected.csv", TEXT.format(2)))
        check(prices <= {1250, 2500.5}, f"stored {prices} for 1.250; the corrected file got: {result.stderr}")


run_case(case)
