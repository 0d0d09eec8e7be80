"""On standard input to `ingest`, `1.250` is a fraction although `12.750.000` is in its column.

Steps: pipe a CSV file with these two values of a `decimal` property to `ingest`. With --control, pass its path.

Got: exit 0, and the prices 1.25 and 12750000.
Expected: 1250 and 12750000, as from the file, or an error.

Cause: a stream has no survey, so `detect_decimal_separator` (crates/formats/src/parse/conventions.rs) assumes a decimal point.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

PRICES = {"1.250": 1250, "12.750.000": 12_750_000}


def case():
    content = "user_id,timestamp,event_type,price\n" + "".join(f"ana,1790000000,buy,{text}\n" for text in PRICES)
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {"price": "decimal"}})[0] == 200
        path = cluster.write_file("orders.csv", content) if IS_CONTROL else "-"
        result = cluster.run_command("ingest", "shop", path, input=content)
        if result.returncode != 0:
            assert "--decimal-separator" in result.stderr and not IS_CONTROL, result.stderr
            return
        query = {"type": "count", "breakdown": ["price"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        prices = sorted(row["group"][0] for row in cluster.query("shop", query)[1]["rows"])
        check(prices == list(PRICES.values()), f"{list(PRICES)} are stored as {prices}")


run_case(case)
