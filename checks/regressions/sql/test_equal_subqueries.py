"""Subqueries that differ only in the arguments of a table function have their own values."""

import json

import pytest

from support.postgres_comparison import check_same_rows, servers  # noqa: F401
from support.sql_oracle import connect


@pytest.mark.parametrize("function", ["analysis", "report"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_ratio_of_two_analyses(servers, has_trigger, function):  # noqa: F811
    """The trigger is that both calls lack an alias."""
    cluster, subqueries = servers[0], []
    for event_type in "purchase", "click":
        argument = json.dumps({"type": "count", "events": {"event": event_type}})
        if function == "report":
            cluster.run_checked_command("report", "save", "ads", event_type, argument)
            argument = event_type
        subqueries.append(f"(SELECT events FROM {function}('ads', '{argument}') {'' if has_trigger else event_type})")
    with connect(cluster) as connection:
        purchase_count, click_count = (connection.execute(f"SELECT {sql}").fetchone()[0] for sql in subqueries)
        ratio = connection.execute(f"SELECT {subqueries[0]}::float8 / {subqueries[1]}").fetchone()[0]
    if ratio != pytest.approx(purchase_count / click_count):
        pytest.fail(f"expected {purchase_count / click_count}, actual {ratio}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_bounds_from_two_series(servers, has_trigger):  # noqa: F811
    """The trigger is one alias for both calls."""
    sql = f"""SELECT count(*) FROM ads WHERE bid > (SELECT max(n) FROM generate_series(1, 3) numbers(n))
        AND bid < (SELECT max(n) FROM generate_series(1, 30) {"numbers" if has_trigger else "other_numbers"}(n))"""
    check_same_rows(servers, sql)
