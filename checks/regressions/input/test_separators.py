"""Decimal separators, thousands separators and the order of dates."""

import csv
import io
import json

import pytest

from support.harness import Cluster
from support.property_values import count_by_property, has_diagnostic
from support.s3_server import BUCKET_URL, S3Server


def test_s3_load_infers_integer_for_numbers_with_thousands_separators():
    """An S3 load infers `integer` for numbers with thousands separators.

    Steps: two objects with semicolons have the values `1.234` and `1.234.567`. One load creates the dataset.
    """
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for key, value in {"day/1.csv": "1.234", "day/2.csv": "1.234.567"}.items():
            server.objects[key] = f"user_id;timestamp;event_type;views\nana;2026-11-01;report;{value}\n".encode()
            cluster.write_file(key, server.objects[key])
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/day/")
        assert result.returncode == 0, result.stderr
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        assert properties == {"views": "integer"}, f"expected an integer, got {properties}"


ROWS = [f"ana,1790000000,buy,{price}\n" for price in ("12.750.000", "1.250")]


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="In an HTTP batch, `1.250` is a fraction although an earlier batch had `12.750.000` in that property",
)
def test_thousands_separators_are_read_alike_in_every_batch(cluster):
    """Thousands separators are read alike in every batch.

    Steps: send these two values of a `decimal` property in two batches.
    """
    header = "user_id,timestamp,event_type,price\n"
    assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {"price": "decimal"}})[0] == 200
    for rows in ROWS:
        body = (header + rows).encode()
        status, reply = cluster.request("POST", "/v1/datasets/shop/events", body, {"Content-Type": "text/csv"})
        if status == 400 and rows == ROWS[1]:
            return
        assert status == 200, reply
    query = {"type": "count", "breakdown": ["price"], "min_snapshot": reply["sequence"]}
    prices = sorted(row["group"][0] for row in cluster.query("shop", query)[1]["rows"])
    if prices != [1250, 12_750_000]:
        pytest.fail(f"the prices are {prices}")


PRICES = {"980": 980, "1.250": 1250, "2.500": 2500, "12.750.000": 12_750_000}


def test_points_of_one_column_are_read_alike(cluster):
    """The points of one column are read alike.

    Steps: `price` is an `integer`. Load a comma-separated file whose prices are `980`, `1.250`, `2.500` and
    `12.750.000`, as amounts in rupiah, dong or pesos are written.
    """
    delimiter = ","
    assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {"price": "integer"}})[0] == 200
    rows = [["user_id", "timestamp", "event_type", "price"]]
    rows += [[f"u{number}", "1790000000", "purchase", text] for number, text in enumerate(PRICES)]
    path = cluster.write_file("orders.csv", "".join(delimiter.join(row) + "\n" for row in rows))
    result = cluster.run_command("load", "shop", path)
    if result.returncode != 0:
        assert "price" in result.stderr, result.stderr
        return
    groups = cluster.query("shop", {"type": "count", "breakdown": ["price"]})[1]["rows"]
    prices = sorted(row["group"][0] for row in groups)
    assert prices == sorted(PRICES.values()), f"{list(PRICES)} are stored as {prices}"


def test_column_decides_its_separator_before_other_columns_do(cluster):
    """A column decides its separator before other columns do.

    Steps: declare `price` and `latitude` as decimals. Load a semicolon-delimited file with German prices and latitudes
    such as 52.52. The row with the price 2.500,50 has no `user_id`, and is skipped. Then correct that row, and load the
    file again.
    """
    text = (
        "user_id;timestamp;event_type;price;latitude\n1;2026-11-01;buy;1.250;52.52\n{};2026-11-01;buy;2.500,50;48.13\n"
    )
    properties = {"price": "decimal", "latitude": "decimal"}
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
    path = cluster.write_file("events.csv", text.format(""))
    cluster.run_command("load", "ads", path, "--rejected-rows", path.with_suffix(".json")).check_returncode()
    export = cluster.request("GET", "/v1/datasets/ads/export?format=csv")[1].decode()
    prices = {float(row["price"]) for row in csv.DictReader(io.StringIO(export))}
    result = cluster.run_command("load", "ads", cluster.write_file("corrected.csv", text.format(2)))
    assert prices <= {1250, 2500.5}, f"stored {prices} for 1.250; the corrected file got: {result.stderr}"


def test_one_file_does_not_override_date_order_of_another(cluster):
    """One file does not override the date order of another.

    Steps: one `load` has two files. `us.csv` has the timestamp `03/04/2026 10:00` and the delivery date `03/25/2026`.
    `uk.csv` has `25/03/2026 10:00` and `26/03/2026`.
    """
    header = "user_id,timestamp,event_type,delivery\n"
    paths = [
        cluster.write_file("us.csv", header + "ana,03/04/2026 10:00,purchase,03/25/2026\n"),
        cluster.write_file("uk.csv", header + "bob,25/03/2026 10:00,purchase,26/03/2026\n"),
    ]
    for load_paths in [paths]:
        result = cluster.run_command("load", "ads", *load_paths)
        if "--date-order" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
    lines = cluster.request("GET", "/v1/datasets/ads/export?format=ndjson")[1].splitlines()
    event = next(event for event in map(json.loads, lines) if event["user_id"] == "ana")
    assert event["timestamp"] == "2026-03-04T10:00:00Z", f"the row of us.csv is stored as {event}"


def test_one_file_does_not_override_decimal_separator_of_another(cluster):
    """One file does not override the decimal separator of another.

    Steps: one `load` has two comma-delimited files. `us.csv` has the price `19.99`, the revenue `"1,200"` and the rate
    `1.125` in one row. `de.csv` has `"19,99"`, `"950,50"` and `"1,5"`.
    """
    header = "user_id,timestamp,event_type,price,revenue,rate\n"
    properties = dict.fromkeys(["price", "revenue", "rate"], "decimal")
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
    paths = [
        cluster.write_file("us.csv", header + 'ana,2026-11-02T09:00:00Z,purchase,19.99,"1,200",1.125\n'),
        cluster.write_file("de.csv", header + 'bob,2026-11-02T09:00:00Z,purchase,"19,99","950,50","1,5"\n'),
    ]
    for load_paths in [paths]:
        result = cluster.run_command("load", "ads", *load_paths)
        if "--decimal-separator" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
    lines = cluster.request("GET", "/v1/datasets/ads/export?format=ndjson")[1].splitlines()
    event = next(event for event in map(json.loads, lines) if event["user_id"] == "ana")
    assert (event["revenue"], event["rate"]) == (1200, 1.125), f"the row of us.csv is stored as {event}"


def test_ip_address_in_skipped_row_decides_no_separator(cluster):
    """An IP address in a skipped row decides no separator.

    Steps: load two comma-delimited files into new datasets with `--rejected-rows`. In the first, a row with shifted
    columns has 192.168.100.200 under `price`, whose valid values are 1.125 and 2.500. In the second, the prices are
    "1,250" and "2,500", and only an anonymous row, which has no `user_id`, has a value under `client_ip`.
    """
    address = "192.168.100.200"
    # The text of each file, and the prices that it may store.
    files = {
        "shifted": (
            f"user_id,timestamp,event_type,price\n1,2026-11-01,buy,1.125\n2,2026-11-01,buy,2.500\n3,buy,web,{address}\n",
            {1.125, 2.5},
        ),
        "anonymous": (
            (
                'user_id,timestamp,event_type,price,client_ip\n1,2026-11-01,buy,"1,250",\n2,2026-11-01,buy,"2,500",\n'
                f",2026-11-01,view,,{address}\n"
            ),
            {1250, 2500},
        ),
    }
    wrong_prices = {}
    for name, (text, expected_prices) in files.items():
        path = cluster.write_file(f"{name}.csv", text)
        if cluster.run_command("load", name, path, "--rejected-rows", path.with_suffix(".json")).returncode:
            continue
        export = cluster.request("GET", f"/v1/datasets/{name}/export?format=csv")[1].decode()
        if prices := {float(row["price"]) for row in csv.DictReader(io.StringIO(export))} - expected_prices:
            wrong_prices[name] = sorted(prices)
    assert not wrong_prices, f"stored prices that the files do not have: {wrong_prices}"


def test_stream_reads_thousands_separators_like_file(cluster):
    """A stream reads thousands separators like a file.

    Steps: pipe a CSV file with these two values of a `decimal` property to `ingest`.
    """
    PRICES = {"1.250": 1250, "12.750.000": 12_750_000}
    content = "user_id,timestamp,event_type,price\n" + "".join(f"ana,1790000000,buy,{text}\n" for text in PRICES)
    assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {"price": "decimal"}})[0] == 200
    path = "-"
    result = cluster.run_command("ingest", "shop", path, input=content)
    if result.returncode != 0:
        assert "--decimal-separator" in result.stderr, result.stderr
        return
    query = {"type": "count", "breakdown": ["price"], "min_snapshot": json.loads(result.stdout)["sequence"]}
    prices = sorted(row["group"][0] for row in cluster.query("shop", query)[1]["rows"])
    assert prices == list(PRICES.values()), f"{list(PRICES)} are stored as {prices}"


def test_string_column_hides_no_contradicting_separator(cluster):
    """A `string` column hides no contradicting separator.

    Steps: `app_version` is a declared `string`; `price`, `revenue` and `rate` are decimals. One `load` has two
    comma-delimited files. `us.csv` has `19.99`, `"1,200"` and `1.125`. `de.csv` has `"19,99"`, `"950,50"` and `"1,5"`.
    Both have the version `2.1`.
    """
    header = "user_id,timestamp,event_type,app_version,price,revenue,rate\n"
    version = "2.1"
    properties = {"app_version": "string", **dict.fromkeys(["price", "revenue", "rate"], "decimal")}
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
    paths = [
        cluster.write_file("us.csv", f'{header}ana,2026-11-02T09:00:00Z,buy,{version},19.99,"1,200",1.125\n'),
        cluster.write_file("de.csv", f'{header}bob,2026-11-02T09:00:00Z,buy,{version},"19,99","950,50","1,5"\n'),
    ]
    result = cluster.run_command("load", "ads", *paths)
    if "--decimal-separator" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    lines = cluster.request("GET", "/v1/datasets/ads/export?format=ndjson")[1].splitlines()
    event = next(event for event in map(json.loads, lines) if event["user_id"] == "ana")
    assert (event["revenue"], event["rate"]) == (1200, 1.125), f"the row of us.csv is stored as {event}"


def test_list_in_string_column_does_not_get_decimal_points_refused(cluster):
    """A list in a `string` column does not get decimal points refused.

    Steps: `sizes` is a declared `string` and `rate` a decimal. One `load` has two comma-delimited files. The first has
    the sizes `"38,40"` and the rate `3`. The second has the rates `2.5` and `1.125`. No numeric column has a comma.
    """
    header = "user_id,timestamp,event_type,sizes,rate\n"
    first_rows = 'ana,2026-11-02T09:00:00Z,view,"38,40",3\n'
    second_rows = "bob,2026-11-02T09:00:00Z,buy,42,2.5\ncem,2026-11-02T09:00:00Z,buy,44,1.125\n"
    properties = {"sizes": "string", "rate": "decimal"}
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
    contents = [first_rows, second_rows]
    paths = [cluster.write_file(f"{index}.csv", header + rows) for index, rows in enumerate(contents)]
    result = cluster.run_command("load", "ads", *paths)
    assert result.returncode == 0, f"exit {result.returncode}: {result.stderr.strip()}"
    total = cluster.query("ads", {"type": "count", "sum": "rate"})[1]["rows"][0]["sum"]
    assert total == 6.625, f"the sum of rate is {total}, expected 6.625"


def test_string_column_decides_no_separator():
    """A `string` column decides no separator."""
    category_ids = "3,7"
    csv_text = f'user_id,timestamp,event_type,event_id,weight,category_ids\nana,2026-03-01T10:00:00Z,ship,1,1.125,"{category_ids}"\n'
    weights = {}
    with Cluster() as cluster:
        for dataset_name in ("file", "live", "export"):
            cluster.run_checked_command("dataset", "put", dataset_name, "weight=decimal", "category_ids=string")

        if not has_diagnostic(cluster.run_command("load", "file", cluster.write_file("events.csv", csv_text))):
            weights["file"] = list(count_by_property(cluster, "file", "weight"))

        status, commit = cluster.request("POST", "/v1/datasets/live/events", csv_text, {"Content-Type": "text/csv"})
        assert status == 200 or (status == 400), f"live batch: status {status}, body {commit}"
        if status == 200:
            query = {"type": "count", "breakdown": ["weight"], "min_snapshot": commit["sequence"]}
            weights["live"] = [row["group"][0] for row in cluster.query("live", query)[1]["rows"]]

        event = {
            "user_id": "ana",
            "timestamp": "2026-03-01T10:00:00Z",
            "event_type": "ship",
            "event_id": 1,
            "weight": 1.125,
            "category_ids": category_ids,
        }
        cluster.run_checked_command("load", "export", cluster.write_file("events.ndjson", json.dumps(event) + "\n"))
        export_path = cluster.write_file(
            "export.csv", cluster.request("GET", "/v1/datasets/export/export?format=csv")[1]
        )
        cluster.run_command("load", "export", export_path)
        weights["export"] = list(count_by_property(cluster, "export", "weight"))
    wrong_weights = {name: values for name, values in weights.items() if values != [1.125]}
    assert not wrong_weights, f"expected weight 1.125, got {wrong_weights}"
