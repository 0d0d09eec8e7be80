"""Analyses, views, variables, errors and permissions in SQL."""

import json
import threading

import psycopg
import pytest
from psycopg import errors

from support.harness import Cluster, wait_until
from support.secured_cluster import SecuredCluster, run_offline_command
from support.sql_oracle import assert_same_rows, connect

ENDLESS_SQL = "SELECT max(a.bid * b.bid + c.bid) FROM ads a, ads b, ads c"


def chain_queries(template, count=40):
    queries = "".join(f", q{index + 1} AS ({template.format(f'q{index}')})" for index in range(count))
    return f"WITH q0 AS (SELECT bid AS n FROM ads){queries} SELECT count(*) FROM q{count} WHERE n > 0"


def test_the_deepest_statement_within_the_limits_is_answered(connection, oracle):
    # This tests the stack. An unoptimized build on a busy machine needs more than the default timeout.
    connection.execute("SET statement_timeout = '10min'")
    assert assert_same_rows(connection, oracle, chain_queries("SELECT n" + " + 1" * 240 + " AS n FROM {0}", 2))


def test_an_analysis_and_a_report_are_tables(sql_cluster, connection, oracle):
    query = json.dumps({"type": "count", "events": {"event": "click"}, "breakdown": ["campaign"], "interval": "week"})
    sql_cluster.run_checked_command("report", "save", "ads", "Weekly clicks", query)
    sql = "SELECT advertiser, period, sum(events), sum(budget) FROM {} r JOIN campaigns USING (campaign) GROUP BY 1, 2 ORDER BY 1, 2"
    clicks = """(SELECT campaign, date_trunc('week', timestamp)::date AS period, count(*) AS events FROM ads
        WHERE event_type = 'click' GROUP BY 1, 2)"""
    expected_rows = oracle.execute(sql.format(clicks)).fetchall()
    assert connection.execute(sql.format("analysis('ads', %s)"), [query]).fetchall() == expected_rows
    assert connection.execute(sql.format("report('ads', 'Weekly clicks')")).fetchall() == expected_rows


def test_a_view_is_shared_by_all_nodes(sql_cluster, connection, oracle):
    definition = "CREATE VIEW buyers (id, total) AS SELECT user_id, sum(revenue) FROM ads GROUP BY 1"
    for engine in (connection, oracle):
        engine.execute(f"SELECT 'é'; {definition}; CREATE VIEW top_buyers AS SELECT id FROM buyers WHERE total > 900")
    with connect(sql_cluster, 2) as other:
        assert assert_same_rows(other, oracle, "SELECT count(*) FROM ads JOIN top_buyers ON id = user_id")
        assert ("buyers",) in other.execute("SELECT relname FROM pg_class WHERE relkind = 'v'").fetchall()
    with pytest.raises(errors.DuplicateTable):
        connection.execute(definition)
    with pytest.raises(errors.DuplicateTable):
        connection.execute("CREATE VIEW crm AS SELECT 1")
    with pytest.raises(psycopg.ProgrammingError, match="itself"):
        connection.execute("CREATE OR REPLACE VIEW buyers AS SELECT * FROM top_buyers")
    connection.execute("DROP VIEW top_buyers; DROP VIEW buyers; DROP VIEW IF EXISTS buyers")
    with pytest.raises(psycopg.ProgrammingError, match="not found"):
        connection.execute("SELECT * FROM buyers")


@pytest.mark.parametrize(
    "expression",
    [
        "date_trunc('day', timestamp)",
        "timestamp::date",
        "extract(hour FROM timestamp)",
        "timestamp < '2025-03-10'",
        "timestamp < date '2025-03-10'",
        "timestamp < timestamp '2025-03-10 00:00:00'",
        "timestamp + interval '1 day'",
        "(timestamp::timestamp)::date",
        "timestamp BETWEEN date '2025-03-05' AND date '2025-03-10'",
        "timestamp::date::timestamptz",
        "timestamp - interval '2 days'",
        "timestamp + interval '1 month 2 days 3 hours'",
        "timestamp::timestamp AT TIME ZONE 'Europe/Paris'",
        "date_trunc('day', now()) = current_date::timestamptz",
        "(ads.timestamp AT TIME ZONE 'Asia/Tokyo')::date",
    ],
)
def test_the_time_zone_of_the_session_applies(connection, oracle, expression):
    with oracle.cursor() as local_oracle:
        for engine in (connection, local_oracle):
            engine.execute("SET timezone = 'America/New_York'")
        assert assert_same_rows(connection, local_oracle, f"SELECT {expression}, count(*) FROM ads GROUP BY 1")


def test_to_char_takes_the_patterns_of_postgresql(connection):
    connection.execute("SET timezone = 'asia/tokyo'")
    sql = "SELECT to_char(timestamptz '2025-03-31 20:05:00Z', 'Dy YYYY-MM-DD HH24:MI'), 16777217::float"
    assert connection.execute(sql).fetchall() == [("Tue 2025-04-01 05:05", 16777217)]


def test_a_statement_reads_one_snapshot_beside_a_feed():
    sql = """SELECT (SELECT count(*) FROM ads), (SELECT count(DISTINCT user_id) FROM ads), events
        FROM analysis('ads', '{"type": "count"}')"""
    with Cluster(3) as cluster, connect(cluster, 1) as connection:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        for batch in range(40):
            rows = "".join(f"{batch}-{row},2025-01-01,click,1\n" for row in range(10))
            body, headers = "user_id,timestamp,event_type,event_id\n" + rows, {"Content-Type": "text/csv"}
            sequence = cluster.request("POST", "/v1/datasets/ads/events", body, headers)[1]["sequence"]
            [count] = set(connection.execute(sql).fetchone())
            assert count % 10 == 0
        connection.execute(f"SET min_snapshot = {sequence}")
        assert connection.execute(sql).fetchall() == [(400, 400, 400)]
        connection.execute(f"SET snapshot = {sequence}")
        cluster.run_checked_command("erase", "--yes", "ads", "0-0")
        assert connection.execute(sql).fetchall() == [(400, 400, 400)]


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT FROM WHERE (", "Expected"),
        ("DELETE FROM ads", "not supported"),
        ("COPY ads TO 'copy.csv'", "not supported"),
        ("SELECT * INTO copy FROM ads", "not supported"),
        ("EXPLAIN CREATE TABLE copy (a int)", "not supported"),
        ("SELECT * FROM 'events.parquet'", "not found"),
        ("SELECT revenue / (bid - bid) FROM ads", "Divide by zero"),
        ("SELECT sum(90000000000000000000000000::numeric) FROM ads", "Overflow"),
        ("SELECT bid FROM ads EXCEPT ALL SELECT 1", "not supported"),
        ("SELECT count(*) FROM ads TABLESAMPLE SYSTEM (1)", "not supported"),
        ("SELECT 'a' SIMILAR TO '%'", "not supported"),
        ("SELECT to_char(timestamp, 'Q') FROM ads", "not supported"),
        ("SELECT user_id, ads.user_id AS own_id FROM ads FULL JOIN crm USING (user_id)", "coalesce"),
        ("SELECT 1 / (bid - bid) FROM ads", "Divide by zero"),
        ("SELECT bid * 9223372036854775807 FROM ads", "overflow"),
        ("SELECT sum(9223372036854775807)::bigint FROM ads", "range"),
        ("SELECT (SELECT bid FROM ads)", "more than one row"),
        ("SELECT lpad('', 2000000000)", "memory budget"),
        ("SELECT a.*, b.bid AS other FROM ads a JOIN ads b USING (channel)", "add a LIMIT"),
        ("""SELECT * FROM analysis('ads', '{"type": "paths", "anchor": {}, "depth": 8}')""", "default limit"),
        ("SET timezone = 'Mars'", "expected a zone"),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE", "SET snapshot"),
        (f"SET statement_timeout = 300; {ENDLESS_SQL}", "statement_timeout"),
        pytest.param("SELECT 1" + "+1" * 100_000, "nests over", id="long_expression"),
        pytest.param(
            chain_queries("SELECT * FROM {0} UNION ALL SELECT * FROM {0}"),
            "tables and subqueries",
            id="doubled_queries",
        ),
        pytest.param(chain_queries("SELECT n + n AS n FROM {0}"), "definitions", id="doubled_expressions"),
        pytest.param(chain_queries("SELECT n" + " + 1" * 200 + " AS n FROM {0}"), "definitions", id="deep_expressions"),
        pytest.param("SELECT " + "(" * 10_000, "recursion", id="parentheses"),
        pytest.param("SELECT 1" + " UNION SELECT 1" * 10_000, "tables and subqueries", id="long_union"),
    ],
)
def test_bad_sql_gets_an_error_and_harms_nothing(sql_cluster, connection, oracle, sql, message):
    with pytest.raises(psycopg.Error, match=message):
        connection.execute(sql)
    connection.execute("RESET ALL")
    assert assert_same_rows(connection, oracle, "SELECT count(*) FROM ads")
    assert all(
        sql_cluster.request("GET", "/v1/health", index=index)[0] == 200 for index in range(sql_cluster.node_count)
    )


def test_an_error_has_its_position(connection):
    sql = "SELECT 'é',\n  revenu FROM ads"
    with pytest.raises(psycopg.ProgrammingError, match="revenu") as failure:
        connection.execute(sql)
    assert int(failure.value.diag.statement_position) == sql.index("revenu") + 1


def test_a_running_statement_is_listed_without_constants_and_can_be_cancelled(sql_cluster, connection):
    listed_texts = []

    def cancel_statement():
        wait_until(lambda: sql_cluster.request("GET", "/v1/queries")[1]["queries"], 30, "the statement")
        listed_texts.extend(query["query"] for query in sql_cluster.request("GET", "/v1/queries")[1]["queries"])
        connection.cancel()

    thread = threading.Thread(target=cancel_statement)
    thread.start()
    with pytest.raises(errors.QueryCanceled, match="user request"):
        connection.execute(f"{ENDLESS_SQL} WHERE a.user_id <> 'secret' AND a.bid > 12")
    thread.join()
    assert listed_texts == [f"{ENDLESS_SQL} WHERE a.user_id <> ? AND a.bid > ?"]
    assert sql_cluster.request("GET", "/v1/queries")[1]["queries"] == []


def test_a_token_reads_only_its_datasets():
    with SecuredCluster(1) as cluster:
        admin_token, token = (
            cluster.create_token("root", "admin"),
            cluster.create_token("ana", "read", "--dataset", "ads"),
        )
        for name in ("ads", "other"):
            cluster.send_checked(admin_token, "PUT", f"/v1/datasets/{name}", {"properties": {}})
        authority_path = cluster.write_file(
            "authority.pem", run_offline_command("secret", "certificate", cluster.secret_path)
        )
        tls = {"sslmode": "verify-full", "sslrootcert": authority_path}
        with pytest.raises(psycopg.OperationalError, match="requires TLS"):
            connect(cluster, password=token, sslmode="disable")
        with pytest.raises(psycopg.OperationalError, match="token"):
            connect(cluster, password="wrong", **tls)
        with connect(cluster, password=admin_token, **tls) as admin, connect(cluster, password=token, **tls) as analyst:
            admin.execute("CREATE VIEW hidden AS SELECT * FROM other; CREATE VIEW shared AS SELECT * FROM ads")
            assert analyst.execute("SELECT count(*) FROM shared").fetchall() == [(0,)]
            names = analyst.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")
            assert sorted(names) == [("ads",), ("shared",)]
            for relation in ("other", "hidden", """analysis('other', '{"type": "count"}')"""):
                with pytest.raises(psycopg.ProgrammingError, match="not found"):
                    analyst.execute(f"SELECT * FROM {relation}")
            with pytest.raises(errors.InsufficientPrivilege):
                analyst.execute("DROP VIEW shared")
            cluster.send_checked(admin_token, "POST", "/v1/cluster/revocations", {"name": "ana"})
            with pytest.raises(psycopg.OperationalError, match="revoked"):
                analyst.execute("SELECT count(*) FROM ads")
