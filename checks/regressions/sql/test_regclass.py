"""A `regclass` finds the relation that its name means in `FROM`."""

import pytest

from support.sql_oracle import connect

COLUMNS_SQL = "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum"


@pytest.mark.parametrize("name", ["crm", "ads.crm", "ads"])
def test_name_finds_its_columns(connection, name):
    expected_names = [column.name for column in connection.execute(f"SELECT * FROM {name} LIMIT 0").description]
    assert [row[0] for row in connection.execute(COLUMNS_SQL, [name])] == expected_names


def test_dataset_hides_table(cluster):
    for name in ["ads", "crm"]:
        path = cluster.write_file(f"{name}.csv", "user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,view\n")
        cluster.run_checked_command("load", name, path)
    cluster.run_checked_command("table", "put", "ads", "crm", cluster.write_file("tiers.csv", "tier,rank\ngold,1\n"))
    with connect(cluster) as connection:
        test_name_finds_its_columns(connection, "crm")
