"""Operands of `ANY`, `round` and the division of `real` have the types and values of PostgreSQL."""

import pytest

from support.postgres_comparison import check_same_rows


def mark_open_bug(expression, reason):
    return pytest.param(expression, marks=pytest.mark.xfail(raises=pytest.fail.Exception, reason=reason))


@pytest.mark.parametrize(
    "expression",
    [
        "1.0 = ANY (ARRAY[revenue, '1'])",
        "'1.0' = ANY (ARRAY[revenue, '1'])",
        mark_open_bug("bid * 0.1 IN (4.9, round(7.2::real))", "round of a real is a real, and not a float8"),
        "round(length(channel)::bigint, 1) / 4 > 1",
        mark_open_bug("round(length(channel), 1) / 4 > 1", "round keeps the type of a 32-bit integer"),
    ],
)
def test_condition_has_rows_of_postgresql(servers, expression):
    check_same_rows(servers, f"SELECT event_id, {expression} FROM ads")


@pytest.mark.parametrize(
    "expression",
    [
        "4.9 = ANY (ARRAY[bid, 4.9])",
        "'4.9' = ANY (ARRAY[bid, 4.9])",
        "'Infinity'::real / 2::real > 0",
    ],
)
def test_true_condition_is_accepted(servers, expression):
    status, reply = servers[0].request("POST", "/v1/sql", {"sql": f"SELECT bool_and({expression}) FROM ads"})
    if reply.get("rows") != [[True]]:
        pytest.fail(f"{expression}: expected true, actual {status} {reply}")


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="a correlated count over pg_catalog is null")
def test_correlated_count_of_columns_is_number(servers):
    sql = "SELECT (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = c.oid) FROM pg_class c WHERE relname = 'ads'"
    status, reply = servers[0].request("POST", "/v1/sql", {"sql": sql})
    assert status == 200, reply
    if not reply["rows"][0][0]:
        pytest.fail(f"columns of ads: expected a positive count, actual {reply['rows']}")
