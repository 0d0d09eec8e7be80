"""A view of release 0.5.0 keeps the names of its columns after the upgrade."""

import pytest

from support.harness import Cluster, get_binary_path
from support.sql_oracle import connect

pytestmark = pytest.mark.releases


def read_column_names(cluster):
    with connect(cluster) as connection:
        return [column.name for column in connection.execute("SELECT * FROM numbers").description]


@pytest.mark.parametrize("alias", ["u", "u(number)"])
def test_view_keeps_column_name(alias):
    """The trigger is an alias without a list of columns."""
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        with connect(cluster) as connection:
            connection.execute(f"CREATE VIEW numbers AS SELECT * FROM unnest(ARRAY[1, 2]) {alias}")
        expected_names = read_column_names(cluster)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        names = read_column_names(cluster)
    if names != expected_names:
        pytest.fail(f"expected the columns {expected_names} after the upgrade, got {names}")
