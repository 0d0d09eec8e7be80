"""Tables without a key keep equal rows and have real dates."""

import datetime
from decimal import Decimal

import pandas as pd
import pytest
import userseq

from support.sql_oracle import connect

SPEND_CSV = "campaign;day;amount;note\r\na;13.03.2026;1,50;2026-01-01\r\na;13.03.2026;1,50;2026-01-01\r\nb;01.04.2026;2;soon\r\nc;;3;\r\n"
SPEND_ROWS = [
    ("a", datetime.date(2026, 3, 13), Decimal("1.5"), "2026-01-01"),
    ("a", datetime.date(2026, 3, 13), Decimal("1.5"), "2026-01-01"),
    ("b", datetime.date(2026, 4, 1), 2, "soon"),
    ("c", None, 3, None),
]


def read_rows(cluster, name):
    with connect(cluster) as connection:
        return connection.execute(f"SELECT * FROM {name} ORDER BY 1").fetchall()


@pytest.fixture(autouse=True)
def put_spend(cluster):
    assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
    cluster.run_checked_command("table", "put", "ads", "spend", cluster.write_file("spend.csv", SPEND_CSV))


def test_every_client_puts_the_same_rows(cluster):
    assert (
        cluster.request("PUT", "/v1/datasets/ads/tables/from_http", SPEND_CSV, {"Content-Type": "text/csv"})[0] == 200
    )
    with userseq.Client(cluster.urls[0]) as client:
        assert (
            client.put_table(
                "ads", "from_python", pd.DataFrame(SPEND_ROWS, columns=["campaign", "day", "amount", "note"])
            )
            == 4
        )
    for name in ("spend", "from_http", "from_python"):
        assert read_rows(cluster, name) == SPEND_ROWS


@pytest.mark.parametrize("file_name", ["export.csv", "export.parquet"])
def test_an_export_reads_back(cluster, file_name):
    cluster.run_checked_command("table", "export", "ads", "spend", cluster.directory / file_name)
    cluster.run_checked_command("table", "put", "ads", "duplicate", cluster.directory / file_name)
    assert read_rows(cluster, "duplicate") == SPEND_ROWS


def test_a_backup_keeps_the_rows_and_their_types(cluster):
    cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
    cluster.run_checked_command("restore", "restored", cluster.directory / "backup")
    assert read_rows(cluster, "restored.spend") == SPEND_ROWS


def test_a_native_query_refuses_its_columns(cluster):
    status, reply = cluster.query("ads", {"type": "count", "sum": "spend.amount"})
    assert status == 400
    assert "only SQL" in reply["error"]["message"]
