"""`attributed_touches` gives each group the credit that the native attribution gives it."""

import json

import psycopg
import pytest

from support.sql_oracle import connect

MODELS = ["first_touch", "last_touch", "linear", "time_decay", "position_based"]
QUERY = {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "models": MODELS}
CONDITIONS = [
    {"property": "channel", "op": "ne", "value": "it's"},
    {"property": "campaign", "op": "regex", "value": r"\d$"},
]


def assert_same_credit(connection, dataset, query):
    sql = """SELECT model, touch_campaign, sum(credit), sum(value)::float8 FROM attributed_touches(%s, %s)
        WHERE position IS NOT NULL AND credit > 0 GROUP BY 1, 2 ORDER BY 1, 2"""
    rows = connection.execute(sql, [dataset, json.dumps(query)]).fetchall()
    sql = "SELECT model, campaign, conversions::float8, value::float8 FROM analysis(%s, %s) WHERE is_attributed ORDER BY 1, 2"
    expected_rows = connection.execute(sql, [dataset, json.dumps({**query, "breakdown": ["campaign"]})]).fetchall()
    assert expected_rows
    assert [(row[:2], row[2:]) for row in rows] == [
        (row[:2], pytest.approx(row[2:], rel=1e-9, abs=1e-6)) for row in expected_rows
    ]


@pytest.mark.parametrize(
    "fields",
    [
        {"touches": [{"event": "click", "lookback": "2d", "priority": 1}, {"event": "impression", "lookback": "6h"}]},
        {"touches": [{"lookback": "1d"}], "reset_on_conversion": True, "from": "2025-03-05", "to": "2025-03-20"},
        {
            "touches": [
                {"lookback": "5h"},
                {"event": "click", "lookback": "2d"},
                {"event": "purchase", "priority": 2, "lookback": "1h"},
            ],
        },
        {"touches": [{"lookback": "9d"}], "reset_on_conversion": True, "match_property": "channel"},
        {
            "touches": [{"where": CONDITIONS, "lookback": "1d"}, {"any": [{"event": "purchase"}], "lookback": "3h"}],
            "match_property": "channel",
            "half_life": "1h",
            "position_weights": {"first": 0.1, "last": 0.6},
        },
    ],
)
def test_credit_equals_that_of_the_native_analysis(connection, fields):
    assert_same_credit(connection, "ads", {**QUERY, **fields})


def test_ties_without_ids_are_ordered_by_their_properties(cluster):
    cells = [(bid, campaign) for bid in ["", -1, 2] for campaign in ["", "a", "b"]]
    pairs = [(first, second) for first in cells for second in cells]
    lines = [f"{user},2025-01-01,click,{bid},{campaign}," for user, pair in enumerate(pairs) for bid, campaign in pair]
    lines += [f"{user},2025-01-01,purchase,,,{user}" for user in range(len(pairs))]
    path = cluster.write_file("ties.csv", "\n".join(["user_id,timestamp,event_type,bid,campaign,revenue", *lines]))
    cluster.run_checked_command("load", "ties", path)
    with connect(cluster) as connection:
        assert_same_credit(connection, "ties", {**QUERY, "touches": [{"event": "click"}]})


def test_each_model_adds_up_to_the_sales(connection, oracle):
    query = json.dumps({**QUERY, "touches": [{"event": "click", "lookback": "1d"}]})
    sql = "SELECT sum(credit), sum(value)::float8 FROM attributed_touches('ads', %s) GROUP BY model"
    totals = oracle.execute("SELECT count(*), sum(revenue)::float8 FROM ads WHERE event_type = 'purchase'").fetchone()
    assert connection.execute(sql, [query]).fetchall() == [pytest.approx(totals)] * len(MODELS)


@pytest.mark.parametrize(
    "fields", [{"models": "shapley"}, {"breakdown": ["campaign"]}, {"user_filters": [{"event": "click"}]}]
)
def test_fields_about_groups_and_users_are_refused(connection, fields):
    with pytest.raises(psycopg.ProgrammingError, match="not supported"):
        connection.execute(
            "SELECT * FROM attributed_touches('ads', %s)", [json.dumps({**QUERY, "touches": [{}], **fields})]
        )


@pytest.mark.parametrize(
    ("breakdown", "conversion_breakdown", "fields"),
    [
        (["campaign"], ["channel"], {}),
        ([], ["bid", "is_mobile"], {"models": ["last_touch"]}),
        (["channel", "bid"], ["channel"], {"models": ["time_decay"]}),
        (["is_mobile"], ["revenue"], {"reset_on_conversion": True, "match_property": "channel"}),
        (["channel"], ["channel"], {"interval": "week"}),
    ],
)
def test_native_groups_of_conversions_equal_those_in_sql(connection, breakdown, conversion_breakdown, fields):
    touches = [{"event": "click", "lookback": "1d", "priority": 1}, {"event": "impression", "lookback": "6h"}]
    query = {**QUERY, "touches": touches, **fields}
    columns = [f"conversion_{name}" for name in conversion_breakdown]
    touch_columns, native_columns = [*(f"touch_{name}" for name in breakdown), *columns], [*breakdown, *columns]
    if query.pop("interval", None):
        touch_columns.append("date_trunc('week', conversion_timestamp)::date")
        native_columns.append("period")
    sql = f"""SELECT model, {", ".join(touch_columns)}, sum(credit), sum(value)::float8 FROM attributed_touches('ads', %s)
        WHERE position IS NOT NULL AND credit > 0 GROUP BY model, {", ".join(touch_columns)}"""
    expected_credits = {row[:-2]: row[-2:] for row in connection.execute(sql, [json.dumps(query)])}
    query |= {**fields, "breakdown": breakdown, "conversion_breakdown": conversion_breakdown}
    sql = f"SELECT model, {', '.join(native_columns)}, conversions::float8, value::float8 FROM analysis('ads', %s) WHERE is_attributed"
    credits = {row[:-2]: row[-2:] for row in connection.execute(sql, [json.dumps(query)])}
    assert len(credits) > 10
    assert credits == {key: pytest.approx(credit, rel=1e-9, abs=1e-6) for key, credit in expected_credits.items()}


@pytest.mark.parametrize(
    "fields", [{}, {"breakdown": ["campaign"], "conversion_breakdown": ["channel"], "interval": "week"}]
)
def test_each_model_of_a_flat_result_adds_up_to_the_sales(connection, fields):
    query = {**QUERY, "touches": [{"event": "click", "lookback": "1d"}], "models": [*MODELS, "shapley"], **fields}
    sql = """SELECT round(sum(conversions), 4), round(sum(value), 4), count(*) FILTER (WHERE NOT is_attributed)
        FROM analysis('ads', %s) GROUP BY model"""
    sales = connection.execute("SELECT count(*), sum(revenue) FROM ads WHERE event_type = 'purchase'").fetchone()
    assert connection.execute(sql, [json.dumps(query)]).fetchall() == [(*sales, 1)] * 6


def test_groups_of_conversions_equal_those_of_the_reference(sql_cluster, oracle, tmp_path):
    """The reference also has `shapley`, which `attributed_touches` lacks."""
    query = {**QUERY, "touches": [{"event": "click", "lookback": "2d"}], "models": ["last_touch", "shapley"]}
    query |= {"breakdown": ["campaign"], "conversion_breakdown": ["channel", "is_mobile"], "interval": "week"}
    oracle.execute(f"COPY ads TO '{tmp_path}/ads.parquet'")
    reference = sql_cluster.run_command("reference", "--format=json", json.dumps(query), tmp_path / "ads.parquet")
    values, expected_values = (
        {(row["model"], *row["group"], row["period"]): row["value"] for row in result["rows"]}
        for result in (sql_cluster.query("ads", query)[1], json.loads(reference.stdout))
    )
    assert len(values) > 100
    assert values == pytest.approx(expected_values, abs=1e-6)
