"""Query builders and result tables, against a real node."""

import os
import re
import subprocess
import sys
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from conftest import BINARY

from userseq import (
    Attribution,
    Client,
    Condition,
    Count,
    Event,
    Exclusion,
    Frequency,
    Funnel,
    HoldConstant,
    Paths,
    PositionWeights,
    Property,
    Query,
    RequestError,
    Retention,
    Step,
    Touch,
    TruncatedResultError,
    UserFilter,
)

START = datetime(2024, 3, 1, tzinfo=UTC)
EVENTS = [
    ("a", 0, "click", "x", None),
    ("a", 1, "page_view", None, None),
    ("a", 25, "purchase", None, Decimal("9007199254.740993")),
    ("b", 0, "click", "y", None),
    ("b", 1, "purchase", None, Decimal(2)),
    ("c", 30, "click", "x", None),
]


@pytest.fixture(scope="module", autouse=True)
def load_events(node_url: str) -> None:
    names = ["user_id", "timestamp", "event_type", "campaign", "value"]
    rows = [(user, START + timedelta(hours=hours), *rest) for user, hours, *rest in EVENTS]
    client = Client(node_url)
    client.load("ads", pa.Table.from_pylist([dict(zip(names, row, strict=True)) for row in rows]))
    client.query("ads", Count())


def get_columns(client: Client, query: Query, *names: str) -> list[tuple[Any, ...]]:
    return [tuple(row[name] for name in names) for row in client.query("ads", query).to_arrow().to_pylist()]


def test_count_is_exact(client: Client) -> None:
    query = Count(Event("purchase"), sum="value", interval="day", breakdown=["value"])
    large, small = Decimal("9007199254.740993"), Decimal(2)
    expected = [(small, date(2024, 3, 1), small), (large, date(2024, 3, 2), large)]
    assert get_columns(client, query, "value", "period", "sum") == expected


@pytest.mark.parametrize(
    ("condition", "expected_count"),
    [
        (Property("value").eq(Decimal("9007199254.740993")), 1),
        (Property("campaign").ne("x"), 4),
        (Property("value").lt(2), 0),
        (Property("value").le(2), 1),
        (Property("value").gt(2.0), 1),
        (Property("value").ge(2), 2),
        (Property("campaign").is_in({"x", "y"}), 3),
        (Property("event_type").not_in("click"), 3),
        (Property("event_type").contains("_"), 1),
        (Property("event_type").starts_with("p"), 3),
        (Property("event_type").matches("k$"), 3),
        (Property("value").is_null(), 4),
        (Property("value").is_not_null(), 2),
    ],
)
def test_conditions(client: Client, condition: Condition, expected_count: int) -> None:
    assert get_columns(client, Count(Event(where=[condition])), "events") == [(expected_count,)]


def test_common_fields(client: Client) -> None:
    assert get_columns(client, Count(from_=date(2024, 3, 2), to=START + timedelta(hours=30)), "events") == [(1,)]
    query = Count(user_filters=[UserFilter(Event("purchase"), max_count=0)], extra_fields={"timeout": "2m"})
    assert get_columns(client, query, "users") == [(1,)]


def test_funnel(client: Client) -> None:
    steps = [Event("click"), Event("purchase")]
    query = Funnel(steps, breakdown=["campaign"], hold_constant=HoldConstant("campaign", [1]))
    expected = [("x", 1, 2, 1.0), ("x", 2, 1, 0.5), ("y", 1, 1, 1.0), ("y", 2, 1, 1.0)]
    assert get_columns(client, query, "campaign", "step", "users", "share") == expected
    for query in [Funnel(steps, window=timedelta(hours=1)), Funnel(steps, exclude=[Exclusion(Event("page_view"), 1)])]:
        assert get_columns(client, query, "users") == [(3,), (1,)]


def test_funnel_options(client: Client) -> None:
    click, purchase = Event("click"), Event("purchase")
    for query in [Funnel([click, Step(purchase, "1h")], attempts="first"), Funnel([click, purchase], order="adjacent")]:
        assert get_columns(client, query, "users") == [(3,), (1,)]
    query = Funnel([click, Event()], breakdown=["event_type"], breakdown_step=2, limit=1)
    assert get_columns(client, query, "event_type", "users") == [("purchase", 2), ("purchase", 2)]


def test_time_to_convert(client: Client) -> None:
    query = Funnel([Event("click"), Event("purchase")], time_to_convert=[timedelta(hours=2)])
    columns = client.query("ads", query).time_to_convert_to_arrow().to_pydict()
    assert (columns["below_seconds"], columns["share"]) == ([7200, None], [0.5, 0.5])
    assert columns["mean_seconds"] == [13 * 3600] * 2
    with pytest.raises(ValueError, match="time_to_convert"):
        client.query("ads", Count()).time_to_convert_to_arrow()


def test_frequency(client: Client) -> None:
    query = Frequency(conversion=Event("purchase"), max_frequency=2)
    assert get_columns(client, query, "frequency", "users", "conversion_rate") == [(1, 2, 1 / 3), (2, 1, 1.0)]
    assert get_columns(client, Frequency(max_frequency=1), "reach", "events", "share") == [(3, 6, 1.0)]


def test_rolling_retention_and_path_limits(client: Client) -> None:
    retention = Retention(Event("page_view"), Event("purchase"), periods=1, rolling=True)
    assert get_columns(client, retention, "users") == [(0,), (1,)]
    paths = Paths(Event("click"), end=Event("page_view"), idle_gap="59m")
    assert get_columns(client, paths, "path", "users") == [(["click"], 3)]


def test_attribution_options(client: Client) -> None:
    query = Attribution(
        Event("purchase"),
        [Touch(Event(), priority=1)],
        models=["position_based"],
        position_weights=PositionWeights(0.25, Decimal("0.75")),
        breakdown=["event_type"],
        interval="day",
    )
    expected = [
        ("click", date(2024, 3, 1), 1),
        ("click", date(2024, 3, 2), 0.25),
        ("page_view", date(2024, 3, 2), 0.75),
    ]
    assert get_columns(client, query, "event_type", "period", "conversions") == expected


def test_retention(client: Client) -> None:
    query = Retention(Event("click"), Event("purchase"), periods=1, to="2024-03-02")
    expected = [(date(2024, 3, 1), period, 0.5, period == 0) for period in (0, 1)]
    assert get_columns(client, query, "cohort", "period", "share", "is_complete") == expected


def test_paths(client: Client) -> None:
    result = client.query("ads", Paths(Event("purchase"), direction="backward", depth=1, limit=1))
    assert result.to_polars()["path"].to_list() == [["purchase", "click"]]
    assert (result.truncated, result.response["total_users"]) == (True, 2)


def test_attribution_renames_a_group_that_collides_with_a_column(client: Client) -> None:
    touches = [Touch(Event("click"), lookback="2h")]
    query = Attribution(Event("purchase"), touches, value="value", models=["linear"], breakdown=["campaign", "value"])
    assert get_columns(client, query, "campaign", "group_value", "model", "value") == [("y", None, "linear", 2.0)]


def test_tables_carry_the_snapshot(client: Client) -> None:
    result = client.query("ads", {"type": "count", "sum": "value", "breakdown": "event_type"})
    frame = result.to_pandas()
    assert frame.attrs["snapshot"] == frame["snapshot"][0] == result.to_polars()["snapshot"][0] == result.snapshot
    assert frame["sum"].dtype == "float64"
    assert datetime.fromisoformat(result.to_arrow().schema.metadata[b"watermark"].decode()) == result.watermark


def load_clicks(client: Client, dataset: str, values: list[Any]) -> None:
    columns = {"user_id": range(len(values)), "timestamp": [START] * len(values), "event_type": ["click"] * len(values)}
    client.load(dataset, pa.table({**columns, "ad": values}))


@pytest.mark.parametrize(
    ("values", "expected_type"),
    [
        ([120210000000000001, 120210000000000002], "Int64"),
        ([False, True], "boolean"),
        ([Decimal("9007199254740.000001"), Decimal("9007199254740.000002")], "object"),
        ([0.1, 19.99], "float64"),
    ],
)
def test_pandas_keeps_groups_exact(client: Client, dataset: str, values: list[Any], expected_type: str) -> None:
    load_clicks(client, dataset, [None, *values])
    groups = client.query(dataset, Count(breakdown=["ad"])).to_pandas()["ad"]
    assert (groups.isna().tolist(), groups.dropna().tolist()) == ([True, False, False], values)
    assert groups.dtype == expected_type


def test_tables_refuse_groups_that_the_default_limit_cut(client: Client, dataset: str) -> None:
    load_clicks(client, dataset, list(range(10_001)))
    result = client.query(dataset, Count(breakdown=["ad"]))
    for convert in (result.to_arrow, result.to_pandas, result.to_polars):
        with pytest.raises(TruncatedResultError):
            convert()
        assert len(convert(allow_truncated=True)) == 10_000
    assert client.query(dataset, Count(breakdown=["ad"], limit=5)).to_pandas().attrs["truncated"]
    paths = client.query(dataset, Paths(Event(), label="ad", flows=2))
    assert len(paths.to_pandas()) == 100
    assert [node["users"] for node in paths.response["flows"]["nodes"]] == [1, 1, 9_999, 10_001]


def test_tables_mark_open_rows_and_cut_periods(client: Client) -> None:
    assert client.query("ads", Count()).complete_until == START + timedelta(hours=30)
    click, purchase, marks = Event("click"), Event("purchase"), ("is_complete", "is_partial")
    count = Count(interval="day", from_=START + timedelta(hours=1))
    assert get_columns(client, count, *marks) == [(True, True), (False, False)]
    for window, is_complete in [("6h", True), ("7h", False)]:
        funnel = Funnel([click, purchase], window=window, to="2024-03-02")
        assert get_columns(client, funnel, "is_complete") == [(is_complete,)] * 2
        assert set(get_columns(client, Paths(click, window=window, to="2024-03-02"), "is_complete")) == {(is_complete,)}
    retention = Retention(click, purchase, periods=0, mode="on_or_after", to="2024-03-02")
    assert get_columns(client, retention, *marks) == [(False, False)]


def test_an_empty_result_keeps_its_columns_and_warns(client: Client) -> None:
    with pytest.warns(UserWarning, match="clik"):
        result = client.query("ads", Count(Event("clik"), breakdown=["campaign"]))
    assert list(result.to_pandas().columns) == ["campaign", "events", "users", "snapshot"]


def test_errors_name_the_field(client: Client) -> None:
    with pytest.raises(RequestError, match="colour") as error:
        client.query("ads", Count(breakdown=["colour"]))
    assert (error.value.status, error.value.code) == (400, "invalid_request")


def test_example_runs_on_generated_data(node_url: str, dataset: str, tmp_path: Path) -> None:
    environment = {**os.environ, "USERSEQ_URL": node_url}
    subprocess.run([BINARY, "generate", tmp_path, "--events", "200000"], check=True)
    subprocess.run([BINARY, "load", dataset, *tmp_path.glob("*.parquet")], env=environment, check=True)
    example = Path(__file__).parents[1] / "examples/campaign_analysis.py"
    output = subprocess.check_output([sys.executable, example, dataset], env=environment, text=True)
    assert all(part in output for part in ["time_decay", "purchased", "Weekly return", "/p/"])


def test_documented_examples_run(node_url: str) -> None:
    page = (Path(__file__).parents[2] / "docs/python.md").read_text()
    program = "\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
    output = subprocess.check_output(
        [sys.executable, "-c", program], env={**os.environ, "USERSEQ_URL": node_url}, text=True
    )
    assert output.splitlines()[2].split()[:5] == ["1", "summer", "2", "1", "0.5"]
