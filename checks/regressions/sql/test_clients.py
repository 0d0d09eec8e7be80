"""Real clients list tables, pass parameters and read results."""

import datetime
import json
import subprocess
import zoneinfo
from decimal import Decimal
from pathlib import Path

import pandas as pd
import psycopg
import pytest
import sqlalchemy
import userseq

JDBC_DRIVER_PATH = "/usr/share/java/postgresql.jar"


def run_psql(cluster, command):
    argv = ["psql", "-X", "-At", "-h", "127.0.0.1", "-p", str(cluster.first_port), "-c", command]
    result = subprocess.run(argv, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stderr
    return result


@pytest.mark.parametrize(
    ("command", "expected"),
    [(r"\d", "public|ads|table"), (r"\dt ads.*", "ads|crm|table"), (r"\d ads", "revenue|numeric"), (r"\l", "userseq|")],
)
def test_psql_describes_tables(sql_cluster, command, expected):
    assert expected in run_psql(sql_cluster, command).stdout


def test_psql_shows_the_snapshot(sql_cluster, oracle):
    result = run_psql(sql_cluster, "SELECT count(*) FROM ads")
    assert int(result.stdout) == oracle.execute("SELECT count(*) FROM ads").fetchone()[0]
    assert "NOTICE:  snapshot " in result.stderr
    assert "watermark 20" in result.stderr


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_psycopg_passes_parameters(connection, oracle, placeholder, is_prepared):
    sql = """SELECT user_id, timestamp, revenue, bid, is_mobile FROM ads WHERE event_type = ? AND bid > ? AND revenue < ?
        AND timestamp >= ? AND timestamp < ? AND is_mobile = ? AND channel = ANY(?) ORDER BY event_id LIMIT ?"""
    start = datetime.datetime(2025, 3, 3, 5, tzinfo=zoneinfo.ZoneInfo("Asia/Tokyo"))
    parameters = [
        "purchase",
        9,
        Decimal("300.25"),
        start,
        datetime.date(2025, 3, 6),
        False,
        ["video", "a,'\"b", None],
        500,
    ]
    cursor = connection.execute(
        sql.replace("?", placeholder), parameters, prepare=is_prepared, binary=placeholder == "%b"
    )
    expected_rows = oracle.execute(sql, parameters).fetchall()
    assert expected_rows
    assert cursor.fetchall() == expected_rows


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_an_instant_is_independent_of_the_time_zone(connection, placeholder):
    connection.execute("SET timezone = 'America/New_York'")
    instant = datetime.datetime(2025, 3, 3, 5, tzinfo=zoneinfo.ZoneInfo("Asia/Tokyo"))
    sql = f"SELECT {placeholder}, {placeholder}::date, timestamptz '2025-03-02 20:00:00Z' - timestamptz '2025-03-01 00:00:00Z'"
    expected_row = (instant, datetime.date(2025, 3, 2), datetime.timedelta(hours=44))
    assert connection.execute(sql, [instant, instant], binary=placeholder == "%b").fetchall() == [expected_row]


@pytest.mark.parametrize("value", ["it''s \\' $1; --", "", None, -(2**63), Decimal("0.000000000001"), 1.5, True])
def test_a_parameter_keeps_its_value(connection, value):
    assert connection.execute("SELECT %s FROM ads LIMIT 1", [value]).fetchall() == [(value,)]


def test_sqlalchemy_reflects_tables_for_pandas(sql_cluster, oracle):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://ana@127.0.0.1:{sql_cluster.first_port}/any")
    inspector = sqlalchemy.inspect(engine)
    assert "ads" in inspector.get_table_names()
    assert [column["name"] for column in inspector.get_columns("crm", schema="ads")] == ["user_id", "tier"]
    assert inspector.get_schema_names() == ["ads", "public"]
    assert len(pd.read_sql("crm", engine)) == oracle.execute("SELECT count(*) FROM crm").fetchone()[0]
    assert str(sqlalchemy.Table("ads", sqlalchemy.MetaData(), autoload_with=engine).c.revenue.type) == "NUMERIC"
    sql = "SELECT event_type, count(*) AS events FROM ads GROUP BY 1 ORDER BY 1"
    assert pd.read_sql(sql, engine).to_dict() == oracle.execute(sql).df().to_dict()
    engine.dispose()


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT a.attname FROM pg_attribute a JOIN (SELECT unnest(ix.indkey) attnum, generate_subscripts(ix.indkey, 1) ord
            FROM pg_index ix WHERE ix.indrelid = 16386 AND ix.indisprimary) k ON a.attnum = k.attnum ORDER BY k.ord""",
        """SELECT a.attname, ix.indkey::varchar FROM pg_class t JOIN pg_index ix ON t.oid = ix.indrelid
            LEFT JOIN pg_attribute a ON t.oid = a.attrelid AND a.attnum = ANY(ix.indkey) WHERE t.oid = 16386""",
        """SELECT cons.conname, a.attname FROM pg_catalog.pg_constraint cons
            JOIN pg_attribute a ON cons.conrelid = a.attrelid AND a.attnum = ANY(cons.conkey) WHERE cons.conrelid = 16386""",
    ],
    ids=["primary_key", "indexes", "constraints"],
)
def test_superset_finds_no_keys(connection, sql):
    """Superset 6 sends these through SQLAlchemy 1.4 before it accepts a table."""
    assert connection.execute(sql).fetchall() == []


def test_jdbc_prepares_statements_and_lists_columns(sql_cluster, oracle):
    url = f"jdbc:postgresql://127.0.0.1:{sql_cluster.first_port}/userseq"
    argv = ["java", "-cp", JDBC_DRIVER_PATH, Path(__file__).with_name("JdbcClient.java"), url]
    result = subprocess.run(argv, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    sql = (
        "SELECT count(*), sum(revenue) FROM ads WHERE event_type = 'purchase' AND bid > ? AND timestamp >= '2025-03-05'"
    )
    totals = ["{} {}".format(*oracle.execute(sql, [bid]).fetchone()) for bid in range(8)]
    assert result.stdout.splitlines() == ["ads", "user_id text", "tier text", *totals]


def test_http_and_the_command_line_return_exact_numbers(sql_cluster):
    body = '{"sql": "SELECT $1 + 1 AS n, $2 AS s, NULL AS x FROM ads LIMIT 1", "parameters": [9007199254740993, "a"]}'
    status, reply = sql_cluster.request("POST", "/v1/sql", body)
    assert (status, reply["rows"]) == (200, [[9007199254740994, "a", None]])
    assert reply["read"]["snapshot"] > 0
    output = sql_cluster.run_checked_command("sql", "SELECT 0.10 + 0.2 AS total, 'x' AS name").stdout
    assert output.split() == ["total", "name", "0.3", "x"]
    assert json.loads(sql_cluster.run_checked_command("--format", "json", "sql", "SELECT 1").stdout)["rows"] == [[1]]


def test_python_returns_an_arrow_table(sql_cluster, oracle):
    sql = "SELECT channel, sum(revenue) AS total FROM ads WHERE bid > $1 GROUP BY 1 ORDER BY 1"
    with userseq.Client(sql_cluster.urls[1]) as client:
        table = client.sql(sql, [5])
    assert [tuple(row.values()) for row in table.to_pylist()] == oracle.execute(sql, [5]).fetchall()


def test_a_transaction_recovers_from_an_error(connection):
    connection.autocommit = False
    with pytest.raises(psycopg.ProgrammingError):
        connection.execute("SELECT absent FROM ads")
    connection.rollback()
    assert connection.execute("SELECT 1").fetchall() == [(1,)]
