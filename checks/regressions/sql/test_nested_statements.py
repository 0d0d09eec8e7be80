"""Generated statements have the rows of PostgreSQL. `python -m support.sql_check` runs more of them."""

import pytest

from support.sql_check import check_statements, run_servers


@pytest.mark.parametrize("seed", ["first", "second"])
def test_generated_statements_have_rows_of_postgresql(seed):
    with run_servers() as servers:
        outcomes = list(check_statements(servers, "nested", [f"{seed}.{index}" for index in range(40)], node_index=0))
    assert [outcome for outcome in outcomes if outcome.kind not in ("right", "skipped")] == []
    assert sum(outcome.kind == "right" for outcome in outcomes) >= 30


def test_generated_expressions_have_values_of_postgresql():
    with run_servers() as servers:
        outcomes = list(
            check_statements(servers, "expressions", [f"first.{index}" for index in range(300)], node_index=0)
        )
    assert [outcome for outcome in outcomes if outcome.kind not in ("right", "skipped", "refused")] == []
    assert sum(outcome.kind == "right" for outcome in outcomes) >= 270
