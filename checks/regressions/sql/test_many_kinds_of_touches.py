"""`attributed_touches` accepts a query with several entries in `touches`."""

import json

import psycopg
import pytest

MODELS = ["first_touch", "last_touch", "linear", "time_decay", "position_based"]


@pytest.mark.parametrize(("models", "touch_count"), [(MODELS, 3), (["position_based"], 4), (["last_touch"], 6)])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_each_model_adds_up_to_the_sales(connection, oracle, has_trigger, models, touch_count):
    """The trigger is `touch_count` entries instead of two."""
    event_types = ["click", "impression", "page_view", "email", "video", "search"][: touch_count if has_trigger else 2]
    touches = [{"event": event_type, "lookback": "1h"} for event_type in event_types]
    query = {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue"}
    sql = "SELECT sum(credit), sum(value)::float8 FROM attributed_touches('ads', %s) GROUP BY model"
    try:
        rows = connection.execute(sql, [json.dumps({**query, "models": models, "touches": touches})]).fetchall()
    except psycopg.Error as error:
        pytest.fail(f"{len(touches)} touches with the models {models}: {error}")
    totals = oracle.execute("SELECT count(*), sum(revenue)::float8 FROM ads WHERE event_type = 'purchase'").fetchone()
    assert rows == [pytest.approx(totals)] * len(models)


@pytest.mark.parametrize("priority_count", [1, 2, 16])
def test_sixteen_touches_that_can_be_conversions(connection, oracle, priority_count):
    touches = [
        {"event": ["click", "purchase"], "lookback": f"{index + 1}h", "priority": index % priority_count}
        for index in range(16)
    ]
    query = {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "touches": touches}
    sql = "SELECT sum(credit), sum(value)::float8 FROM attributed_touches('ads', %s) GROUP BY model"
    rows = connection.execute(sql, [json.dumps({**query, "models": MODELS})]).fetchall()
    totals = oracle.execute("SELECT count(*), sum(revenue)::float8 FROM ads WHERE event_type = 'purchase'").fetchone()
    assert rows == [pytest.approx(totals)] * len(MODELS)
