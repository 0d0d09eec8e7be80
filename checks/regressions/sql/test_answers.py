"""SQL gives DuckDB's answers, and moves no rows where the user is the key."""

import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster, wait_until
from support.sql_oracle import assert_same_rows, connect, write_history

# They take too long, or too much memory, for a large bot.
COSTLY_CASES = ("purchases_after_click", "ordered_aggregate", "last_click_before_purchase", "clicks_before_purchase")


def read_cases(file_name):
    cases = re.findall(r"-- (\w+)\n(.*?);", Path(__file__).with_name(file_name).read_text(), re.DOTALL)
    return [pytest.param(sql, id=name) for name, sql in cases]


@pytest.mark.parametrize("sql", read_cases("per_user.sql"))
def test_per_user_statement_sends_only_aggregates(connection, oracle, sql):
    assert assert_same_rows(connection, oracle, sql)
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {sql}"))
    assert "in each hash range" in plan
    assert "sending all rows" not in plan


@pytest.mark.parametrize("sql", read_cases("other.sql") + read_cases("dialect.sql"))
def test_other_statement(connection, oracle, sql):
    assert assert_same_rows(connection, oracle, sql)


def generate_relation(generator, depth):
    """Return a query with the columns u, which is often a user id, s and n."""
    choose = generator.choice
    if depth == 0:
        condition = choose(
            ["bid < -7", "event_type = 'click' AND bid > 75", "timestamp < '2025-03-02'", "revenue > 450"]
        )
        events = f"SELECT user_id AS u, {choose(['campaign', 'channel'])} AS s, bid AS n FROM ads WHERE {condition}"
        users = "SELECT user_id AS u, tier AS s, length(user_id)::bigint AS n FROM crm"
        return choose([events] * 4 + [users, "SELECT campaign AS u, campaign AS s, budget AS n FROM campaigns"])
    left, right = generate_relation(generator, depth - 1), generate_relation(generator, generator.randrange(depth))
    key, side = choose(["u", "u", "u, s", "s"]), choose("ab")
    match = choose(["a.u = b.u", "a.u = b.u AND a.s = b.s", "a.u = b.u AND a.n < b.n", "a.n = b.n AND a.s = b.s"])
    unique_right = f"SELECT u, min(s) AS s, max(n) AS n FROM ({right}) r GROUP BY u"
    join = f"{choose(['', 'LEFT', 'RIGHT', 'FULL'])} JOIN ({unique_right}) b"
    return choose(
        [
            f"SELECT {side}.u, b.s, a.n FROM ({left}) a {join} ON {match}",
            f"SELECT coalesce(a.u, b.u) AS u, a.s, b.n FROM ({left}) a {join} ON {match}",
            f"SELECT {side}.u, a.s, b.n FROM ({left}) a {join} ON (a.u IS NOT DISTINCT FROM b.u)",
            f"SELECT * FROM ({left}) a WHERE {choose(['', 'NOT'])} EXISTS (SELECT 1 FROM ({right}) b WHERE {match})",
            f"SELECT * FROM ({left}) a WHERE u {choose(['', 'NOT'])} IN (SELECT u FROM ({right}) b)",
            f"SELECT u, max(s) AS s, {choose(['count(*)', 'sum(n)', 'count(DISTINCT n)'])} AS n FROM ({left}) a GROUP BY u",
            f"SELECT min(u) AS u, s, count(DISTINCT u) AS n FROM ({left}) a GROUP BY s",
            f"SELECT u, s, {choose(['rank()', 'sum(n)'])} OVER (PARTITION BY {key} ORDER BY n) AS n FROM ({left}) a",
            f"({left}) {choose(['UNION ALL', 'UNION', 'EXCEPT', 'INTERSECT'])} ({right})",
            f"SELECT CASE WHEN n > 2 THEN u END AS u, s, n FROM ({left}) a",
            f"SELECT * FROM ({left}) a WHERE n >= (SELECT avg(n) FROM ({right}) b)",
            f"SELECT * FROM (SELECT * FROM ({left}) a ORDER BY n, u, s LIMIT 150) a",
        ]
    )


@pytest.mark.parametrize("seed", range(200))
def test_generated_statement(connection, oracle, seed):
    generator = random.Random(seed)
    relation = generate_relation(generator, generator.randint(1, 3))
    assert_same_rows(connection, oracle, relation)
    assert_same_rows(
        connection, oracle, f"SELECT s, count(*), count(DISTINCT u), sum(n) FROM ({relation}) r GROUP BY s"
    )
    assert_same_rows(connection, oracle, f"SELECT * FROM ({relation}) r ORDER BY u DESC, n, s LIMIT 500")


@pytest.mark.extended
def test_generated_statements_over_many_batches():
    """The reader and the operators stream here, since a unit has many batches and the bot spans several."""
    with Cluster(1) as cluster, connect(cluster) as connection:
        oracle = write_history(cluster, scale=25)
        for case in read_cases("per_user.sql"):
            if case.id not in COSTLY_CASES:
                assert_same_rows(connection, oracle, *case.values)
        for seed in range(1000, 1030):
            relation = generate_relation(random.Random(seed), 1)
            assert_same_rows(
                connection, oracle, f"SELECT s, count(*), count(DISTINCT u), sum(n) FROM ({relation}) r GROUP BY s"
            )


@pytest.mark.extended
def test_generated_statements_while_nodes_pause_and_restart():
    with Cluster(5) as cluster, ThreadPoolExecutor(1) as executor, connect(cluster) as connection:
        oracle = write_history(cluster)

        def inject_faults():
            for index in (1, 2, 3, 4):
                cluster.signal_node(index, signal.SIGSTOP)
                time.sleep(3)
                cluster.signal_node(index, signal.SIGCONT)
                time.sleep(1)
                cluster.kill_nodes(index)
                time.sleep(1)
                cluster.restart_nodes(index)
                wait_until(
                    lambda index=index: cluster.query("ads", {"type": "count"}, index)[0] == 200, 60, "the restart"
                )

        faults, generator = executor.submit(inject_faults), random.Random(0)
        while not faults.done():
            assert_same_rows(connection, oracle, generate_relation(generator, 1))
        faults.result()


def test_answers_survive_one_lost_replica_and_are_never_partial():
    with Cluster(6) as cluster:
        oracle = write_history(cluster)
        with connect(cluster) as connection:
            cluster.kill_nodes(4)
            for case in read_cases("per_user.sql"):
                assert_same_rows(connection, oracle, *case.values)
            cluster.kill_nodes(1, 2, 3, 5)
            with pytest.raises(psycopg.errors.SystemError):
                connection.execute("SELECT count(*) FROM ads")


@pytest.mark.extended
def test_delegates_merge_the_outputs_of_their_children():
    with Cluster(24, thread_count=1) as cluster:
        oracle = write_history(cluster)
        with connect(cluster) as connection:
            for case in read_cases("per_user.sql") + read_cases("other.sql"):
                assert_same_rows(connection, oracle, *case.values)


@pytest.mark.extended
def test_a_window_over_a_bot_streams_and_its_self_join_fails_alone():
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        oracle = write_history(cluster)
        bot = """SELECT 'bot' AS user_id, timestamptz '2025-03-01 00:00:00Z' + to_seconds(i + i // 9000 * 2000) AS timestamp,
            ['click', 'impression'][1 + i % 2] AS event_type, i::text AS event_id FROM range(4000000) numbers(i)"""
        oracle.execute(f"COPY ({bot}) TO '{cluster.directory}/bot.parquet'; INSERT INTO ads BY NAME {bot}")
        cluster.run_checked_command("load", "ads", cluster.directory / "bot.parquet", timeout=600)
        [sessions] = next(case.values for case in read_cases("per_user.sql") if case.id == "sessions")
        with connect(cluster) as connection:
            with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="memory budget"):
                connection.execute(
                    "SELECT count(*) FROM ads a JOIN ads b ON a.user_id = b.user_id AND a.timestamp < b.timestamp"
                )
            assert_same_rows(connection, oracle, sessions)
