"""One column of one file has its points read as thousands separators in `12.750.000` and as decimal points in `1.250`.

Steps: `price` is an `integer`. Load a comma-separated file whose prices are `980`, `1.250`, `2.500` and `12.750.000`, as amounts
in rupiah, dong or pesos are written. With --control the delimiter is a semicolon.

Got: the load succeeds without a warning, widens `price` to `decimal`, and stores 980, 1.25, 2.5 and 12750000. A text column of a
Python frame is read the same way.
Expected: 980, 1250, 2500 and 12750000, or an error. docs/loading.md: "For `1.234` or `1,234`, the other numbers of the column
decide", and "a value is never guessed".

Cause: without a semicolon, `Evidence::observe_text` (crates/formats/src/evidence.rs) records `12.750.000` as `TEXT`, since it may be
an address, and so not as `COMMA_ONLY`. In a numeric property the parser still accepts it as a number.
"""

from harness import IS_CONTROL, Cluster, check, run_case

DELIMITER = ";" if IS_CONTROL else ","
PRICES = {"980": 980, "1.250": 1250, "2.500": 2500, "12.750.000": 12_750_000}


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {"price": "integer"}})[0] == 200
        rows = [["user_id", "timestamp", "event_type", "price"]]
        rows += [[f"u{number}", "1790000000", "purchase", text] for number, text in enumerate(PRICES)]
        path = cluster.write_file("orders.csv", "".join(DELIMITER.join(row) + "\n" for row in rows))
        result = cluster.run_command("load", "shop", path)
        if result.returncode != 0:
            assert "price" in result.stderr and not IS_CONTROL, result.stderr
            return
        groups = cluster.query("shop", {"type": "count", "breakdown": ["price"]})[1]["rows"]
        prices = sorted(row["group"][0] for row in groups)
        check(prices == sorted(PRICES.values()), f"{list(PRICES)} are stored as {prices}")


run_case(case)
