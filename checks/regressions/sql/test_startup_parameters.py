"""A variable in the startup message has the effect of `SET`."""

import asyncio

import asyncpg
import pytest


def load_event(cluster, user_id):
    path = cluster.write_file("events.csv", f"user_id,timestamp,event_type,event_id\n{user_id},2026-11-01,click,1\n")
    cluster.run_checked_command("load", "ads", path)


def fetch_value(cluster, settings, sql):
    async def run_statement():
        address = {"host": "127.0.0.1", "port": cluster.first_port, "user": "ana"}
        connection = await asyncpg.connect(server_settings=settings, **address)
        try:
            return await connection.fetchval(sql)
        finally:
            await connection.close()

    return asyncio.run(run_statement())


@pytest.mark.parametrize("has_trigger", [True, False])
def test_connection_reads_snapshot_of_its_settings(cluster, has_trigger):
    """The trigger is a startup parameter of its own, as asyncpg sends `server_settings`, in place of `options`."""
    load_event(cluster, "ana")
    snapshot = cluster.query("ads", {"type": "count"})[1]["snapshot"]
    load_event(cluster, "ben")
    settings = {"snapshot": str(snapshot)} if has_trigger else {"options": f"-c snapshot={snapshot}"}
    if (event_count := fetch_value(cluster, settings, "SELECT count(*) FROM ads")) != 1:
        pytest.fail(f"events of snapshot {snapshot}: expected 1, actual {event_count}")


@pytest.mark.parametrize(("name", "value"), [("min_snapshot", "0"), ("statement_timeout", "5s")])
def test_connection_has_variable_of_its_settings(cluster, name, value):
    if (actual_value := fetch_value(cluster, {name: value}, f"SHOW {name}")) != value:
        pytest.fail(f"{name}: expected {value!r}, actual {actual_value!r}")
