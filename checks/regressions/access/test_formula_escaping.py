"""Text that a spreadsheet would evaluate."""

import csv
import io

from support.harness import Cluster


def test_csv_export_of_events_escapes_formulas():
    """A CSV export of events escapes formulas.

    Steps: load an event whose `campaign` is `=1+1`, and download the dataset as CSV.
    """
    with Cluster(1) as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-02,click,=1+1\n")
        cluster.run_checked_command("load", "ads", path)
        status, content = cluster.request("GET", "/v1/datasets/ads/export?format=csv")
        assert status == 200, content
        formulas = [cell for row in csv.reader(io.StringIO(content.decode())) for cell in row if cell.startswith("=")]
        assert not formulas, f"the file has the unescaped cells {formulas}"


def test_csv_export_of_table_or_audience_escapes_formulas():
    """A CSV export of a table or audience escapes formulas.

    Steps:
    1. Put a table with the value `=1+1`, and save an audience that has the user `=2+2`.
    2. Export both as CSV.
    """
    with Cluster(1) as cluster:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,campaign\n=2+2,2026-11-02T09:00:00Z,click,spring\n"
        )
        table_path = cluster.write_file("campaigns.csv", "campaign,advertiser\nspring,=1+1\n")
        for arguments in [
            ("load", "ads", events_path),
            ("table", "put", "ads", "campaigns", table_path, "--key", "campaign"),
            ("audience", "save", "ads", "everybody", '{"type": "users"}'),
        ]:
            process = cluster.run_command(*arguments)
            assert process.returncode == 0, process.stderr
        responses = [
            cluster.request("GET", f"/v1/datasets/ads/tables/{name}/export?format=csv")
            for name in ("campaigns", "everybody")
        ]
        assert all(status == 200 for status, _ in responses), responses
        formulas = [
            cell
            for _, content in responses
            for row in csv.reader(io.StringIO(content.decode()))
            for cell in row
            if cell.startswith("=")
        ]
        assert not formulas, f"the CSV files have the unescaped cells {formulas}"
