"""Fixtures of the SQL tests."""

import psycopg
import pytest

from support.harness import Cluster
from support.postgres_comparison import servers  # noqa: F401
from support.postgres_server import copy_tables, run_postgres
from support.sql_oracle import connect, write_history


@pytest.fixture(scope="session")
def sql_cluster():
    with Cluster(4, node_options=["--memory-limit", "1GB"]) as cluster:
        cluster.oracle = write_history(cluster)
        yield cluster


@pytest.fixture
def oracle(sql_cluster):
    return sql_cluster.oracle


@pytest.fixture
def connection(sql_cluster):
    with connect(sql_cluster) as connection:
        yield connection


@pytest.fixture(scope="session")
def postgres_address(sql_cluster):
    with run_postgres() as address:
        with psycopg.connect(address, autocommit=True) as connection:
            copy_tables(sql_cluster.oracle, connection)
        yield address


@pytest.fixture
def postgres(postgres_address):
    """A connection to PostgreSQL, which has the rows of `sql_cluster`."""
    with psycopg.connect(postgres_address, autocommit=True) as connection:
        yield connection
