"""In an HTTP batch, `1.250` is a fraction although an earlier batch had `12.750.000` in that property.

Steps: send these two values of a `decimal` property in two batches. With --control, send them in one.

Got: the prices 1.25 and 12750000.
Expected: 1250 and 12750000, or a refusal of the second batch.

Cause: `detect_decimal_separator` (crates/formats/src/parse/conventions.rs) has only the survey of one body.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,price\n"
ROWS = [f"ana,1790000000,buy,{price}\n" for price in ("12.750.000", "1.250")]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {"price": "decimal"}})[0] == 200
        for rows in ["".join(ROWS)] if IS_CONTROL else ROWS:
            body = (HEADER + rows).encode()
            status, reply = cluster.request("POST", "/v1/datasets/shop/events", body, {"Content-Type": "text/csv"})
            if status == 400 and rows == ROWS[1]:
                return
            assert status == 200, reply
        query = {"type": "count", "breakdown": ["price"], "min_snapshot": reply["sequence"]}
        prices = sorted(row["group"][0] for row in cluster.query("shop", query)[1]["rows"])
        check(prices == [1250, 12_750_000], f"the prices are {prices}")


run_case(case)
