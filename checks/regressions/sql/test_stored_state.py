"""SQL over restored backups, expired events and windows of time."""

import json
import time

import psycopg
import pytest
from test_answers import read_cases

from support.harness import Cluster, wait_until
from support.sql_oracle import EVENTS_SQL, assert_same_rows, connect, create_oracle, write_history


def test_a_backup_restores_views_under_the_name_of_their_dataset() -> None:
    with Cluster(1) as cluster, connect(cluster) as connection:
        oracle, backup_path = write_history(cluster), cluster.directory / "backup"
        for engine in (connection, oracle):
            engine.execute(
                "CREATE VIEW totals AS SELECT tier, sum(bid) AS bids FROM ads JOIN crm USING (user_id) GROUP BY 1"
            )
            engine.execute(
                "CREATE VIEW best AS SELECT max(bids) FROM totals; CREATE VIEW clicks AS SELECT bid FROM ads"
            )
        cluster.run_checked_command("backup", "ads", backup_path)
        connection.execute("DROP VIEW best; DROP VIEW totals; CREATE OR REPLACE VIEW clicks AS SELECT 7")
        assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
        # A repetition only reports its commit.
        for warning_count in 1, 0:
            restore = cluster.run_command("restore", "ads", backup_path)
            assert restore.returncode == 0 and restore.stderr.count("is not restored") == warning_count, restore.stderr
        assert assert_same_rows(connection, oracle, "SELECT * FROM best")
        assert connection.execute("SELECT * FROM clicks").fetchall() == [(7,)]
        connection.execute("DROP VIEW best")
        assert cluster.run_command("restore", "copy", backup_path).stderr.count("is not restored") == 3
        with pytest.raises(psycopg.ProgrammingError, match="not found"):
            connection.execute("SELECT * FROM best")
        view = {"name": "best", "owner": "", "definition": "DROP VIEW totals", "datasets": ["ads"]}
        assert cluster.request("POST", "/v1/datasets/ads/views", view)[0] == 400


@pytest.mark.extended
def test_a_long_history_with_expiry_erasure_and_a_lost_node() -> None:
    """The events span 200 days, so a compaction seals windows. The time to live then ends within one of them."""
    today, oracle = int(time.time()) // 86400 * 86400, create_oracle()
    events = f"""SELECT * REPLACE (to_timestamp({today}) - to_days((1 + hash(event_id) % 100 * 2)::int)
        + to_minutes((hash(event_id, 1) % 600)::int) AS timestamp) FROM ({EVENTS_SQL})"""
    with Cluster(4) as cluster, connect(cluster) as connection:
        for command, rows in [("load", "16000"), ("ingest", "16000, 20000")]:
            sql, path = events.format(rows=rows, version=0), cluster.directory / f"{command}.parquet"
            oracle.execute(
                f"COPY ({sql}) TO '{path}'; CREATE TABLE IF NOT EXISTS ads AS {sql} LIMIT 0; INSERT INTO ads {sql}"
            )
            cluster.run_checked_command(command, "ads", path)
            if command == "load":
                cluster.run_checked_command("dataset", "compact", "ads")
        cluster.run_checked_command("erase", "--yes", "ads", "10")
        # No event is within 12 hours of this bound, however the expiry rounds it.
        time_to_live = int(time.time()) - (today - 120 * 86400)
        reply = cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": f"{time_to_live}s"})
        assert reply[0] == 200, json.dumps(reply)
        oracle.execute(f"DELETE FROM ads WHERE user_id = '10' OR timestamp < to_timestamp({today - 120 * 86400})")
        count_sql = "SELECT count(*) FROM ads"
        wait_until(
            lambda: connection.execute(count_sql).fetchall() == oracle.execute(count_sql).fetchall(), 120, "the expiry"
        )
        cluster.kill_nodes(3)
        recent_sql = (
            f"SELECT channel, count(*) FROM ads WHERE timestamp >= to_timestamp({today - 61 * 86400}) GROUP BY 1"
        )
        for sql in [recent_sql, *(case.values[0] for case in read_cases("per_user.sql"))]:
            if "crm" not in sql:
                assert_same_rows(connection, oracle, sql)
