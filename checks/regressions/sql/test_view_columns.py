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


INDEPENDENT_DEFINITIONS = [
    "SELECT campaign FROM plan WHERE EXISTS (SELECT * FROM ads)",
    "SELECT user_id FROM ads WHERE EXISTS (SELECT * FROM plan WHERE spent = 1)",
    "SELECT user_id FROM ads WHERE NOT EXISTS (SELECT * FROM plan WHERE campaign = event_type)",
    "WITH ids AS (SELECT campaign FROM plan) SELECT * FROM ids",
    "WITH everything AS (SELECT * FROM plan) SELECT campaign, sum(spent) FROM everything GROUP BY 1",
    "SELECT ads.* FROM ads JOIN plan ON spent = 1",
    "SELECT c FROM plan renamed(a, b, c)",
    "SELECT campaign FROM (SELECT * FROM plan ORDER BY 3 LIMIT 1) smallest",
    "SELECT campaign FROM (SELECT *, rank() OVER (ORDER BY spent) AS rank FROM plan) ranked WHERE rank = 1",
    "SELECT count(*) FROM (SELECT * FROM plan) one FULL JOIN (SELECT * FROM plan) other USING (campaign)",
]
DEPENDENT_DEFINITIONS = [
    "SELECT * FROM plan",
    "WITH everything AS (SELECT * FROM plan) SELECT everything.* FROM ads LEFT JOIN everything ON spent = 1",
    "SELECT b FROM plan renamed(a, b, c)",
    "SELECT count(b) FROM plan renamed(a, b, c)",
    "SELECT a FROM plan renamed(a, b, c) WHERE b IS NULL",
    "SELECT a FROM (SELECT * FROM plan) renamed(a, b, c) ORDER BY b LIMIT 1",
    "SELECT a FROM (SELECT a, b AS d FROM plan renamed(a, b, c)) again WHERE d > 5",
    "SELECT a FROM plan renamed(a, b, c) WHERE EXISTS (SELECT 1 FROM ads WHERE b > 5)",
    "SELECT count(*) FROM plan one(a, b, c) JOIN plan other(d, b, e) USING (b)",
    "SELECT count(*) FROM (SELECT * FROM plan GROUP BY 1, 2, 3) unique_rows",
    "SELECT count(*) FROM (SELECT * FROM plan UNION SELECT * FROM plan) unique_rows",
    "SELECT count(*) FROM (SELECT * FROM plan INTERSECT SELECT * FROM plan) unique_rows",
    "SELECT count(*) FROM (SELECT 'winter', 5, 2 EXCEPT SELECT * FROM plan) unique_rows",
    "SELECT count(*) FROM (SELECT DISTINCT ON (b) a FROM plan renamed(a, b, c)) unique_rows",
    "SELECT user_id FROM ads WHERE 9 IN (SELECT b FROM plan renamed(a, b, c))",
    "SELECT user_id FROM ads WHERE 7 < ANY (SELECT b FROM plan renamed(a, b, c))",
    "SELECT (SELECT b FROM plan renamed(a, b, c) WHERE c = 1) AS planned",
    "SELECT d FROM plan renamed(a, b, c), LATERAL (SELECT b AS d) copy",
    "SELECT b FROM (SELECT *, unnest(ARRAY[1, 2]) AS item FROM plan) renamed(a, b, c, d)",
]


@pytest.fixture
def own_cluster():
    """Views outlast the datasets of a shared one."""
    with Cluster(1) as cluster:
        yield cluster


def test_view_fails_only_if_it_depends_on_missing_column(own_cluster):
    cluster = own_cluster
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    put_table(cluster, "plan", PLAN_CSV.format(name="budget"))
    definitions = INDEPENDENT_DEFINITIONS + DEPENDENT_DEFINITIONS

    def read_views():
        results = [run_sql(cluster, f"SELECT * FROM view_{index} ORDER BY 1") for index in range(len(definitions))]
        return dict(zip(definitions, results, strict=True))

    for index, definition in enumerate(definitions):
        assert run_sql(cluster, f"CREATE VIEW view_{index} AS {definition}") == [], definition
    earlier_results = read_views()
    assert "error" not in earlier_results.values(), earlier_results
    put_table(cluster, "plan", PLAN_CSV.format(name="budget_eur"))
    assert read_views() == earlier_results | dict.fromkeys(DEPENDENT_DEFINITIONS, "error")
