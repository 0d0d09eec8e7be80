"""The files of tables and audiences."""

import csv
import io
import json

from support.harness import Cluster
from support.property_values import count_by_property, format_events, has_diagnostic


def test_audience_reads_quoted_float_ids_like_load():
    """An audience reads quoted float ids like a load."""
    csv_text = (
        '"user_id","timestamp","event_type"\n'
        '"101.0","2026-03-01T10:00:00Z","click"\n'
        '"102.0","2026-03-01T11:00:00Z","click"\n'
    )
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", csv_text)
        cluster.run_checked_command("load", "shop", path)
        if has_diagnostic(cluster.run_command("audience", "import", "shop", "clickers", path)):
            return
        counts = count_by_property(cluster, "shop", "clickers.is_member")
    assert counts == {True: 2}, f"expected is_member counts {{True: 2}}, got {counts}"


def read_table_rows(cluster, table_name):
    path = cluster.directory / f"{table_name}-rows.ndjson"
    cluster.run_checked_command("table", "export", "shop", table_name, path)
    return sorted(map(json.loads, path.read_text().splitlines()), key=lambda row: row["sku"])


def test_csv_export_of_table_reads_back_unchanged():
    """The CSV export of a table reads back unchanged."""
    tables = {
        "versions": [{"sku": "a", "version": "1.10"}, {"sku": "b", "version": "1.1"}],
        "weights": [
            {"sku": "a", "category_ids": "3,7", "weight": 1.125},
            {"sku": "b", "category_ids": "4,12", "weight": 2.375},
        ],
    }
    failures = []
    with Cluster() as cluster:
        cluster.run_checked_command("load", "shop", cluster.write_file("events.csv", format_events("sku", ["a", "b"])))
        for table_name, expected_rows in tables.items():
            source_path = cluster.write_file(
                f"{table_name}.ndjson", "".join(json.dumps(row) + "\n" for row in expected_rows)
            )
            cluster.run_checked_command("table", "put", "shop", table_name, source_path, "--key", "sku")
            export_path = cluster.directory / f"{table_name}-export.{'csv'}"
            export_result = cluster.run_checked_command("table", "export", "shop", table_name, export_path)
            put_result = cluster.run_command("table", "put", "shop", table_name, export_path, "--key", "sku")
            actual_rows = read_table_rows(cluster, table_name)
            if actual_rows != expected_rows and not (has_diagnostic(export_result) or has_diagnostic(put_result)):
                failures.append(f"{table_name}: expected {expected_rows}, got {actual_rows}")
    assert not failures, "; ".join(failures)


def test_table_with_comma_in_column_name_reads_back_unchanged(cluster):
    """A table with a comma in a column name reads back unchanged.

    Steps: put a table with the `string` column `Version, major` and the values `1.1` and `1.10`. Export it as CSV, and
    put that file.
    """
    column = "Version, major"
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    rows = [{"user_id": "ana", column: "1.1"}, {"user_id": "bob", column: "1.10"}]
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
    assert stored_rows == rows, f"the export {csv_path.read_text()!r} was read as {stored_rows}"


def test_title_of_table_is_not_read_as_its_header():
    """The title of a table is not read as its header."""
    with Cluster() as cluster:
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", format_events("campaign", ["spring"]))
        )
        title = "Campaign"
        path = cluster.write_file("campaigns.csv", f"{title}\n\ncampaign;advertiser\nspring;acme\nwinter;zenith\n")
        result = cluster.run_command("table", "put", "ads", "campaigns", path, "--key", "campaign")
        if has_diagnostic(result):
            return
        row_count = json.loads(result.stdout)["row_count"]
        assert row_count == 2, f"expected row_count 2, got {row_count}"
        counts = count_by_property(cluster, "ads", "campaigns.advertiser")
    assert counts == {"acme": 1}, f"expected {{'acme': 1}}, got {counts}"


def test_unpaired_quote_drops_no_table_rows():
    """An unpaired quote drops no table rows."""
    csv_text = 'sku,title,price\na,"red shoes,30\nb,hats,12\nc,tv 55",400\n'
    with Cluster() as cluster:
        cluster.run_checked_command(
            "load", "shop", cluster.write_file("events.csv", format_events("sku", ["a", "b", "c"]))
        )
        path = cluster.write_file("products.csv", csv_text)
        if has_diagnostic(cluster.run_command("table", "put", "shop", "products", path, "--key", "sku")):
            return
        counts = count_by_property(cluster, "shop", "products.price")
    assert counts == {30: 1, 12: 1, 400: 1}, f"expected one event for each price of 30, 12 and 400, got {counts}"


def test_table_accepts_quoted_value_of_two_lines(cluster):
    """A table accepts a quoted value of two lines.

    Steps: `PUT D/tables/crm?key=user_id` with the columns `user_id,address`, as Python's `csv` module writes them. One
    address is `1 Main St`, a line feed, and `Berlin, DE`.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    output = io.StringIO()
    address = "1 Main St\nBerlin, DE"
    csv.writer(output).writerows([("user_id", "address"), ("ana", address), ("bob", "2 High St")])
    status, reply = cluster.request(
        "PUT", "/v1/datasets/ads/tables/crm?key=user_id", output.getvalue(), {"Content-Type": "text/csv"}
    )
    if status == 400:
        path = "/v1/datasets/ads/tables/crm?key=user_id&quoting=standard"
        status, _ = cluster.request("PUT", path, output.getvalue(), {"Content-Type": "text/csv"})
    assert status == 200, f"the table is refused, also with quoting=standard: {reply}"


def test_csv_result_of_users_query_imports_as_audience():
    """The CSV result of a `users` query imports as an audience."""
    user_ids = ["+15550100", "-42", "@ana", "ben"]
    with Cluster() as cluster:
        rows = "".join(f"{user_id},2026-03-01T10:00:00Z,click\n" for user_id in user_ids)
        cluster.run_checked_command(
            "load", "shop", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        )
        path = cluster.directory / "users.csv"
        query_result = cluster.run_checked_command("query", "shop", '{"type": "users"}', "--output", path)
        if has_diagnostic(query_result) or has_diagnostic(
            cluster.run_command("audience", "import", "shop", "active", path)
        ):
            return
        counts = count_by_property(cluster, "shop", "active.is_member")
    assert counts == {True: 4}, f"expected is_member counts {{True: 4}}, got {counts}"
