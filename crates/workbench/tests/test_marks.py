"""Whatever is empty, cut, unfinished or loading is shown as that, on screen and in the CSV."""

from collections import Counter
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from playwright.sync_api import Route, expect

from events import START, create_event
from harness import READS_REQUEST_BODIES, Workbench

SALE = {"event": "sale"}


def list_cells(records: list[dict[str, str]], *names: str) -> list[tuple[str, ...]]:
    return [tuple(record[name] for name in names) for record in records]


@pytest.mark.parametrize("days_later", [0, 3])
@READS_REQUEST_BODIES
def test_a_relative_range_has_all_periods_of_the_day_on_which_it_is_opened(
    workbench: Workbench, days_later: int
) -> None:
    dataset, query = f"relative{days_later}", {"type": "count", "events": SALE, "interval": "day"}
    sale_times, today = [START + timedelta(day) for day in (3, 5, 5)], START + timedelta(6 + days_later)
    events = [create_event(str(index), "sale", time) for index, time in enumerate(sale_times)]
    workbench.commit_events(dataset, {}, [*events, create_event("other", "visit", today)])
    dates = [(today + timedelta(offset)).date().isoformat() for offset in range(-6, 2)]
    bounds = {"today-6d": dates[0], "today+1d": dates[-1]}

    def answer_at_other_time(route: Route) -> None:
        """Answers like a node whose clock shows `today`."""
        request = route.request.post_data_json
        request |= {name: bounds.get(request[name], request[name]) for name in ["from", "to"]}
        route.fulfill(json=route.fetch(post_data=request).json())

    workbench.page.route("**/query", answer_at_other_time)
    workbench.page.route("**/cluster/snapshot", lambda route: route.fulfill(json={"now": today.isoformat()}))
    workbench.open_query({**query, "from": "today-6d", "to": "today+1d"}, dataset)
    counts = Counter(time.date().isoformat() for time in sale_times)
    workbench.expect_column(0, [*dates[:6], f"{dates[6]}*"])
    workbench.expect_first_tile(len(sale_times))
    expected = [(date, str(counts[date]), str(date != dates[6]).lower()) for date in dates[:7]]
    assert list_cells(workbench.download_records(), "period", "events", "is_complete") == expected
    expect(workbench.page.locator(".point")).to_have_count(7)
    assert workbench.read_query()["from"] == "today-6d"


def test_an_hourly_range_has_all_hours_of_a_day_with_a_clock_change(workbench: Workbench) -> None:
    sale_time = datetime(2025, 10, 26, 9, 30, tzinfo=UTC)
    workbench.commit_events(
        "hourly", {}, [create_event("a", "sale", sale_time), create_event("a", "visit", sale_time + timedelta(2))]
    )
    query = {"type": "count", "events": SALE, "interval": "hour", "timezone": "Europe/Berlin"}
    workbench.open_query({**query, "from": "2025-10-26", "to": "2025-10-27"}, "hourly")
    records = workbench.download_records()
    starts = [datetime(2025, 10, 25, 22, tzinfo=UTC) + timedelta(hours=hour) for hour in range(25)]
    assert [datetime.fromisoformat(record["period"]) for record in records] == starts
    expected = [(str(int(start == sale_time.replace(minute=0))), "true", "false") for start in starts]
    assert list_cells(records, "events", "is_complete", "is_partial") == expected


def test_empty_periods_and_totals_have_the_marks_of_rows(workbench: Workbench) -> None:
    times = {"sale": datetime(2024, 12, 5, tzinfo=UTC), "visit": datetime(2025, 1, 10, tzinfo=UTC)}
    workbench.commit_events("months", {}, [create_event("a", name, time) for name, time in times.items()])
    query = {"type": "count", "events": SALE, "from": "2024-11-03"}
    workbench.open_query({**query, "interval": "month", "to": "2025-01-03"}, "months")
    workbench.expect_column(0, ["2024-11-01~", "2024-12-01", "2025-01-01~"])
    labels = workbench.page.locator(".tile > span")
    expect(labels).to_have_text(["Events", "Users"])

    workbench.open_query({**query, "to": "2025-01-11"}, "months")
    expect(labels).to_have_text(["Events*", "Users*"])
    assert workbench.download_records() == [{"events": "1", "users": "1", "is_complete": "false"}]
    workbench.open_query({"type": "funnel", "steps": [SALE, {}], "breakdown": ["event_type"]}, "months")
    expect(workbench.page.locator("th").last).to_have_text("Conversion*")


def test_hours_after_the_end_of_the_data_are_not_complete(workbench: Workbench) -> None:
    future = datetime(2100, 1, 1, tzinfo=UTC)
    times = [START, future, future + timedelta(hours=2)]
    workbench.commit_events("future", {}, [create_event("a", "sale", time) for time in times])
    workbench.open_query({"type": "count", "interval": "hour", "from": "2100-01-01"}, "future")
    expected = [("1", "false"), ("0", "false"), ("1", "false")]
    assert list_cells(workbench.download_records(), "events", "is_complete") == expected


def test_a_chart_says_that_it_omits_periods(workbench: Workbench) -> None:
    times = [datetime(1970, 1, 1, tzinfo=UTC), START]
    workbench.commit_events("epoch", {}, [create_event("a", "sale", time) for time in times])
    workbench.open_query({"type": "count", "interval": "hour"}, "epoch")
    first_hour = (START - timedelta(hours=999)).isoformat()
    expect(workbench.page.get_by_text(f"only the 1,000 periods from {first_hour}")).to_be_visible()
    expect(workbench.page.get_by_text("Periods without an event are not listed")).to_be_visible()
    assert len(workbench.download_records()) == len(times)


def test_cut_results_are_marked_in_their_files(workbench: Workbench) -> None:
    page, user_count = workbench.page, 120
    events = [create_event(str(user), "visit", START, page=f"/{user}") for user in range(user_count)]
    events += [create_event(str(user), "sale", START + timedelta(1)) for user in range(user_count)]
    workbench.commit_events("cut", {"page": "string"}, events)
    for limit in [user_count - 1, user_count]:
        workbench.open_query(
            {"type": "count", "events": {"event": "visit"}, "breakdown": ["page"], "limit": limit}, "cut"
        )
        assert list_cells(workbench.download_records(), "is_truncated") == [(str(limit < user_count).lower(),)] * limit

    workbench.open_query({"type": "paths", "anchor": SALE, "label": "page", "direction": "backward"}, "cut")
    cells = list_cells(workbench.download_records(), "direction", "is_complete", "is_truncated")
    assert cells == [("backward", "false", "true")] * 100
    workbench.find_button("Save").click()
    workbench.save_as("paths")
    expect(page.get_by_text("Query saved")).to_be_visible()
    report = {"query": {"type": "paths", "anchor": SALE, "label": "page", "direction": "backward"}}
    assert page.request.put(f"{workbench.url}/v1/datasets/cut/reports/unlimited", data=report).ok
    workbench.open_page("saved", "cut")
    assert list_cells(workbench.download_records("Download paths"), "is_truncated") == [("true",)] * 100
    workbench.find_button("Download unlimited").click()
    expect(page.get_by_role("alert")).to_contain_text("set its limit under Limits")


def test_retention_periods_that_have_not_begun_are_blank(workbench: Workbench) -> None:
    workbench.commit_events("returns", {}, [create_event("a", "visit", START + timedelta(day)) for day in (0, 1)])
    workbench.open_query({"type": "retention", "start": {}, "return": {}, "periods": 2}, "returns")
    cells = list_cells(workbench.download_records(), "Day 0", "Day 1", "Day 2", "Day 2 rate", "is_complete")
    assert cells == [("0", "1", "", "", "false")]


def test_another_dataset_never_shows_the_previous_numbers(workbench: Workbench) -> None:
    page, pending_routes = workbench.page, list[Route]()
    workbench.commit_events("other", {}, [create_event("a", "sale", START)])
    workbench.open_query({"type": "count"})
    page.route("**/v1/datasets", lambda route: pending_routes.append(route))
    with page.expect_request("**/v1/datasets"):
        workbench.select_option("Dataset", "other")
    expect(page.locator("main [aria-busy]")).to_have_text("Loading…")
    expect(page.locator(".tile")).to_have_count(0)
    pending_routes[0].continue_()
    workbench.expect_first_tile(1)


def test_totals_show_every_digit(workbench: Workbench) -> None:
    workbench.commit_events("large", {"revenue": "decimal"}, [create_event("a", "sale", START, revenue=913345679.16)])
    query: dict[str, Any] = {"type": "count", "sum": "revenue", "measures": ["revenue"]}
    for interval in [None, "day"]:
        workbench.open_query({**query, "interval": interval}, "large")
        totals = workbench.page.locator(".tile strong")
        expect(totals.nth(2)).to_have_text("913,345,679.16")
        assert totals.evaluate_all("""totals => totals.every(total => {
            const range = document.createRange();
            range.selectNodeContents(total);
            return range.getBoundingClientRect().right <= total.parentNode.getBoundingClientRect().right;
        })""")


def test_a_refunded_campaign_is_worth_exactly_nothing(workbench: Workbench) -> None:
    events = [create_event("a", "click", START, campaign="refunded")]
    events += [
        create_event("a", "sale", START + timedelta(day), revenue=amount) for day, amount in enumerate([0.1, 0.2, -0.3])
    ]
    workbench.commit_events("refunds", {"campaign": "string", "revenue": "decimal"}, events)
    query = {"type": "attribution", "conversion": SALE, "touches": [{"event": "click"}], "value": "revenue"}
    workbench.open_query({**query, "breakdown": ["campaign"], "interval": "day"}, "refunds")
    expect(workbench.page.locator("tbody td")).to_have_text(["refunded", "0.00"])


def test_a_grouped_frequency_that_can_grow_is_marked(workbench: Workbench) -> None:
    workbench.open_query({"type": "frequency", "breakdown": ["campaign"], "from": "2025-06-01", "to": "today+1d"})
    assert "*" in workbench.page.locator(".results").inner_text()
    assert set(list_cells(workbench.download_records(), "is_complete")) == {("false",)}


@pytest.mark.parametrize(
    "bound",
    ["20250530", "2025-05-30T09", "2025-05-31T01:00:00+02", "2025-05-31T01:00[Europe/Paris]", "20250529T233000,5-0100"],
)
def test_trends_list_the_empty_periods_for_every_notation_of_a_bound(workbench: Workbench, bound: str) -> None:
    workbench.open_query({"type": "count", "events": {"event": "purchase"}, "interval": "day", "from": bound})
    assert [record["events"] for record in workbench.download_records()] == ["0", "0", "0", "4"]


@pytest.mark.parametrize(("step", "expected"), [(1, "1. visit"), (2, "1. visit*")])
def test_the_first_step_of_groups_of_a_later_step_is_open(workbench: Workbench, step: int, expected: str) -> None:
    """The range is complete, but a sale of `b` within the window would add `b` to the first step of its group."""
    events = [create_event(user_id, "visit", START) for user_id in "ab"]
    events.append(create_event("a", "sale", START + timedelta(2), page="/cart"))
    workbench.commit_events(f"grouped_at_{step}", {"page": "string"}, events)
    query = {"type": "funnel", "steps": [{"event": "visit"}, SALE], "window": "7d", "to": "2025-06-02"}
    workbench.open_query({**query, "breakdown": ["page"], "breakdown_step": step}, f"grouped_at_{step}")
    expect(workbench.page.locator("th", has_text="1. visit")).to_have_text(expected)


def test_backward_paths_of_a_complete_range_are_complete(workbench: Workbench) -> None:
    query = {"type": "paths", "anchor": {"event": "click"}, "direction": "backward", "to": "2025-06-02"}
    workbench.open_query(query)
    assert set(list_cells(workbench.download_records(), "is_complete")) == {("true",)}
