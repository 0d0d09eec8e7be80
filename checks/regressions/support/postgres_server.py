"""A real PostgreSQL server, which defines the answers where DuckDB's dialect differs."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg

from .harness import reserve_ports, wait_until

COLUMN_TYPES = {"VARCHAR": "text", "DOUBLE": "float8"}


def find_program(name: str) -> str:
    """Debian keeps the programs of the server off the PATH."""
    return shutil.which(name) or str(max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}")))


@contextmanager
def run_postgres() -> Iterator[str]:
    """Yield the connection string of an empty server, whose text compares bytewise."""
    user = "nobody" if os.geteuid() == 0 else None
    port, reservation = reserve_ports(1)
    with reservation, tempfile.TemporaryDirectory(prefix="userseq-test-") as directory:
        if user:
            shutil.chown(directory, user)
        options = ["--username=ana", "--auth=trust", "--encoding=UTF8", "--lc-collate=C", "--lc-ctype=C.UTF-8", "-N"]
        subprocess.run([find_program("initdb"), *options, directory], user=user, cwd=directory, check=True)
        options = ["-D", directory, "-h", "127.0.0.1", "-p", str(port), "-k", "", "-F", "--timezone=UTC"]
        with subprocess.Popen([find_program("postgres"), *options], user=user, cwd=directory) as server:
            try:
                status_path = Path(directory, "postmaster.pid")
                wait_until(lambda: status_path.exists() and "ready" in status_path.read_text(), 60, "PostgreSQL")
                yield f"host=127.0.0.1 port={port} user=ana dbname=postgres"
            finally:
                server.send_signal(signal.SIGINT)


def copy_tables(oracle: Any, connection: psycopg.Connection[Any]) -> None:
    """Copy each table of the DuckDB connection `oracle` to PostgreSQL."""
    for (name,) in oracle.execute("SELECT table_name FROM duckdb_tables").fetchall():
        columns = oracle.execute(f"DESCRIBE {name}").fetchall()
        definitions = ", ".join(f'"{column}" {COLUMN_TYPES.get(kind, kind)}' for column, kind, *_ in columns)
        connection.execute(f"CREATE TABLE {name} ({definitions})")
        with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            for row in oracle.execute(f"FROM {name}").fetchall():
                copy.write_row(row)
    connection.execute("ANALYZE")
