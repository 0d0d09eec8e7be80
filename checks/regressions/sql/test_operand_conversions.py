"""Converting operands to a common type keeps the answer of PostgreSQL."""

import psycopg
import pytest

from support.postgres_comparison import check_same_rows
from support.sql_oracle import connect

# Each value has the statement with the trigger, and the one without it.
STATEMENTS = {
    "real_beside_quoted_constant": (
        "SELECT count(*) FROM ads WHERE (bid * 0.1)::real = '4.9'",
        "SELECT count(*) FROM ads WHERE (bid * 0.1)::real = '4.9'::real",
    ),
    "real_in_coalesce": ("SELECT coalesce(revenue::real, 0) FROM ads", "SELECT revenue::real FROM ads"),
    "real_in_union": ("SELECT 4.9::real UNION ALL SELECT 0.1::real", "SELECT 4.9::float8 UNION ALL SELECT 0.1::float8"),
    "negative_zero_in_computed_list": (
        "SELECT count(*) FROM ads WHERE bid * 0::float8 IN (0, bid + 1000)",
        "SELECT count(*) FROM ads WHERE bid * 0::float8 IN (0, 1000)",
    ),
    "quoted_bound_of_remainder": (
        "SELECT count(*) FROM ads WHERE revenue % 0.5 BETWEEN '2.25' AND '30'",
        "SELECT count(*) FROM ads WHERE revenue % 0.5 BETWEEN 2.25 AND 30",
    ),
    "exponent_in_product": (
        "SELECT count(*) FROM ads WHERE revenue * revenue * 1e12 > 1",
        "SELECT count(*) FROM ads WHERE revenue * revenue * 1e3 > 1",
    ),
    "containment_of_nested_arrays": (
        "SELECT ARRAY[[1, 2], [3, 4]] @> ARRAY[[1, 2]]",
        "SELECT ARRAY[1, 2, 3, 4] @> ARRAY[1, 2]",
    ),
}


@pytest.mark.parametrize("name", STATEMENTS)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_statement_has_rows_of_postgresql(servers, has_trigger, name):
    sql = STATEMENTS[name][0 if has_trigger else 1]
    try:
        check_same_rows(servers, sql)
    except psycopg.Error as error:
        pytest.fail(f"{sql}: {error}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_quoted_bound_of_date_in_view_is_date(servers, has_trigger):
    """The trigger is a reader in another zone than the creator of the view."""
    cluster, postgres_address = servers
    options = "-c timezone=America/New_York"
    with (
        connect(cluster, options=options) as connection,
        psycopg.connect(postgres_address, autocommit=True, options=options) as postgres,
    ):
        for server in connection, postgres:
            server.execute(
                "CREATE OR REPLACE VIEW recent AS SELECT sum(amount) FROM spend WHERE day BETWEEN '2025-03-02' AND now()"
            )
    check_same_rows(servers, "SELECT * FROM recent", options="-c timezone=UTC" if has_trigger else options)
