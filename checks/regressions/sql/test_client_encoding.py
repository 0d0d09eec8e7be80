"""A statement that is not UTF-8 is converted or refused, as in PostgreSQL."""

import os
import subprocess

import psycopg
import pytest

from support.sql_oracle import connect

EVENTS_CSV = "user_id,timestamp,event_type,city\nana,2026-11-02T09:00:00Z,purchase,Köln\n"


@pytest.mark.parametrize("encoding", ["cp1252", "utf-8"])
def test_statement_in_other_encoding_is_correct_or_refused(cluster, encoding):
    """The trigger is the encoding WIN1252, which `psql` declares on a Western Windows system."""
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    result = subprocess.run(
        ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-p", str(cluster.first_port)],
        input="SELECT count(*) FROM ads WHERE city = 'Köln';".encode(encoding),
        capture_output=True,
        timeout=60,
        env={**os.environ, "PGCLIENTENCODING": "UTF8" if encoding == "utf-8" else "WIN1252"},
    )
    if result.returncode != 0:
        assert encoding != "utf-8" and b"encoding" in result.stderr, result.stderr
    elif result.stdout != b"1\n":
        pytest.fail(f"expected the count 1 or an error, actual {result.stdout!r}")


@pytest.mark.parametrize("parameters", [None, [1]], ids=["simple", "extended"])
def test_session_continues_after_invalid_bytes(cluster, parameters):
    """A replacement character that the client has sent is ordinary text."""
    suffix = b" WHERE 1 = %s" if parameters else b""
    with connect(cluster) as connection:
        with pytest.raises(psycopg.errors.CharacterNotInRepertoire, match="0xf6"):
            connection.execute(b"SELECT 'K\xf6ln'" + suffix, parameters)
        assert connection.execute("SELECT 'K\ufffdln'".encode() + suffix, parameters).fetchall() == [("K\ufffdln",)]
