"""A stored view keeps its rows, or fails."""

import pytest

from support.harness import Cluster, get_binary_path

EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2025-03-01T02:00:00Z,click,1\n"
PLAN_CSV = "campaign,{name},spent\nspring,9,1\nwinter,5,2\nwinter,6,2\n"


def run_sql(cluster, sql):
    """Return the rows of `sql`, or "error"."""
    status, reply = cluster.request("POST", "/v1/sql", {"sql": sql})
    return reply.get("rows", []) if status == 200 else "error"


def put_table(cluster, name, content):
    cluster.run_checked_command("table", "put", "ads", name, cluster.write_file("table.csv", content))


def check_rows(actual_rows, expected_rows):
    if actual_rows not in (expected_rows, "error"):
        pytest.fail(f"expected {expected_rows} or an error, actual {actual_rows}")


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [True, False])
def test_view_keeps_its_columns_through_upgrade(has_trigger):
    """The trigger is the upgrade. The control restarts release 0.5.0."""
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
        put_table(cluster, "budgets", "budget,campaign\n9,spring\n")
        put_table(cluster, "costs", "campaign,cost\nspring,4\n")
        sql = "CREATE VIEW summary (planned, name, spent) AS SELECT * FROM budgets JOIN costs USING (campaign)"
        assert run_sql(cluster, sql) == []
        assert run_sql(cluster, "SELECT planned, name FROM summary") == [[9, "spring"]]
        cluster.stop()
        if has_trigger:
            cluster.binary_path = get_binary_path()
        cluster.start()
        check_rows(run_sql(cluster, "SELECT planned, name FROM summary"), [[9, "spring"]])


@pytest.mark.parametrize(
    ("definition", "expected_rows"),
    [
        ("SELECT campaign FROM (SELECT * FROM plan ORDER BY 2 DESC LIMIT 1) largest", [["spring"]]),
        ("SELECT count(*) FROM (SELECT DISTINCT * FROM plan) unique_rows", [[3]]),
    ],
)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_view_does_not_lose_column_silently(has_trigger, definition, expected_rows):
    """The trigger is another name for the second column of the table."""
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
        put_table(cluster, "plan", PLAN_CSV.format(name="budget"))
        assert run_sql(cluster, f"CREATE VIEW summary AS {definition}") == []
        assert run_sql(cluster, "SELECT * FROM summary") == expected_rows
        put_table(cluster, "plan", PLAN_CSV.format(name="budget_eur" if has_trigger else "budget"))
        check_rows(run_sql(cluster, "SELECT * FROM summary"), expected_rows)
