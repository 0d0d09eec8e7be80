"""A text such as '{a,b}' that is cast to `text[]` is an array of its items."""

import pytest

from support.postgres_comparison import check_same_rows

STATEMENTS = {
    "any": "SELECT count(*) FROM ads WHERE event_type = ANY({array})",
    "all": "SELECT count(*) FROM ads WHERE event_type <> ALL({array})",
    "contains": """SELECT count(*) FROM (SELECT array_agg(event_type) AS types FROM ads GROUP BY user_id) users
        WHERE types @> {array}""",
    "unnest": "SELECT count(*) FROM unnest({array}) steps(name) JOIN ads ON event_type = name",
}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("name", STATEMENTS)
def test_constant_is_cast_to_array(servers, name, has_trigger):
    array = "'{click,purchase}'::text[]" if has_trigger else "ARRAY['click', 'purchase']::text[]"
    check_same_rows(servers, STATEMENTS[name].format(array=array))


@pytest.mark.parametrize("has_trigger", [True, False])
def test_list_parameter_is_cast_to_array(servers, has_trigger):
    """psycopg sends a list of strings as the text of an array."""
    sql = f"SELECT count(*) FROM ads WHERE event_type = ANY(%s{'::text[]' if has_trigger else ''})"
    check_same_rows(servers, sql, [["click", "purchase"]])
