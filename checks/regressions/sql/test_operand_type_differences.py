"""Operands of `ANY`, `round` and the division of `real` have the types and values of PostgreSQL."""

import pytest

from support.postgres_comparison import check_same_rows


def mark_open_bug(expression, reason):
    return pytest.param(expression, marks=pytest.mark.xfail(raises=pytest.fail.Exception, reason=reason))


@pytest.mark.parametrize(
    "expression",
    [
        "1.0 = ANY (ARRAY[revenue, '1'])",
        mark_open_bug("'1.0' = ANY (ARRAY[revenue, '1'])", "the array is split by type, like the list of IN"),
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
        mark_open_bug("'4.9' = ANY (ARRAY[bid, 4.9])", "the array is split by type, like the list of IN"),
        mark_open_bug("'Infinity'::real / 2::real > 0", "a quotient that is not finite counts as a division by zero"),
    ],
)
def test_true_condition_is_accepted(servers, expression):
    status, reply = servers[0].request("POST", "/v1/sql", {"sql": f"SELECT bool_and({expression}) FROM ads"})
    if reply.get("rows") != [[True]]:
        pytest.fail(f"{expression}: expected true, actual {status} {reply}")
