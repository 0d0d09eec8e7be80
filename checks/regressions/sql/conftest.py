"""Fixtures of the SQL tests."""

import pytest

from support.harness import Cluster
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
