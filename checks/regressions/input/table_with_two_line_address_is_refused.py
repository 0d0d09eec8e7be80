"""A standard CSV table is refused if a quoted value has two lines and commas, and HTTP has no option that accepts it.

Steps: `PUT D/tables/crm?key=user_id` with the columns `user_id,address`, as Python's `csv` module writes them. One address is
`1 Main St`, a line feed, and `Berlin, DE`.
Got: 400, "a quoted field spans lines that look like rows; pass --quoting ...". `table put` needs `--quoting standard`; the endpoint
takes no such parameter. Release 0.3.0 stores the table.
Expected: 200, and the address unchanged; or a parameter of the endpoint that the error names.
Cause: `has_enclosed_table_row` (crates/formats/src/text/table_csv.rs) only counts delimiters. In a table of two columns, any value
whose first line has no comma and whose last has one matches. With one column, every value of two lines does, also in an export.
Control: the second line is `Berlin DE`.
"""

import csv
import io

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        output = io.StringIO()
        address = "1 Main St\nBerlin DE" if IS_CONTROL else "1 Main St\nBerlin, DE"
        csv.writer(output).writerows([("user_id", "address"), ("ana", address), ("bob", "2 High St")])
        status, reply = cluster.request(
            "PUT", "/v1/datasets/ads/tables/crm?key=user_id", output.getvalue(), {"Content-Type": "text/csv"}
        )
        if status == 400:
            path = "/v1/datasets/ads/tables/crm?key=user_id&quoting=standard"
            status, _ = cluster.request("PUT", path, output.getvalue(), {"Content-Type": "text/csv"})
        check(status == 200, f"the table is refused, also with quoting=standard: {reply}")


run_case(case)
