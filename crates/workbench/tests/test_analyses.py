"""Each builder produces the intended query, and each chart shows its answer and the users behind it."""

from collections import Counter
from datetime import timedelta

import pytest
from playwright.sync_api import expect

from events import START, create_event
from harness import Workbench

IMPRESSION, CLICK, PURCHASE = ({"event": name} for name in ["impression", "click", "purchase"])
FUNNEL = {"type": "funnel", "steps": [IMPRESSION, CLICK, PURCHASE]}


def name_users(*indexes: int) -> set[str]:
    return {f"u{index}" for index in indexes}


@pytest.mark.parametrize("name", ["count", "funnel", "retention", "paths", "attribution", "frequency"])
def test_each_page_starts_with_a_chart_its_snapshot_and_a_csv(workbench: Workbench, name: str) -> None:
    workbench.open_page(name)
    expect(workbench.page.locator(".chart svg").first).to_be_visible()
    expect(workbench.page.locator(".status-line > span")).to_contain_text(["Snapshot", "Watermark", "Lag", "Took"])
    header, *rows = workbench.download_csv()
    assert {len(row) for row in rows} == {len(header)}


def test_a_funnel_is_built_from_suggestions(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({"type": "funnel", "steps": [IMPRESSION, CLICK]})
    workbench.find_button("Add step").click()
    workbench.find_button("Any event").click()
    page.get_by_label("Search events").fill("purch")
    page.keyboard.press("Enter")
    workbench.expect_column(1, ["20", "12", "4"])

    workbench.find_button("Add condition").first.click()
    workbench.pick_choice("campaign")
    expect(page.locator(".picker .label")).to_have_text(["Any value", "spring", "summer"])
    workbench.pick_choice("summer")
    workbench.expect_column(1, ["10", "6", "2"])

    workbench.select_option("Operator", "is one of")
    workbench.find_button("summer").click()
    workbench.pick_choice("spring")
    page.keyboard.press("Escape")
    workbench.select_option("Window unit", "hours")
    workbench.fill_field("Window", "2")
    workbench.fill_field("Through", "2025-06-01")
    workbench.expect_column(1, ["20", "12", "0"])
    condition = {"property": "campaign", "op": "in", "value": ["summer", "spring"]}
    steps = [{**IMPRESSION, "where": [condition]}, CLICK, PURCHASE]
    assert workbench.read_query() == {"type": "funnel", "steps": steps, "window": "2h", "to": "2025-06-02"}


def test_funnel_options_reach_the_query(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query(FUNNEL)
    page.get_by_label("Measure the time to convert").check()
    expect(page.locator(".tile", has_text="Time to convert").locator("strong")).to_have_text("1 d")
    assert workbench.list_sample(page.get_by_role("button", name="Converted in 1 d to 3 d")) == name_users(*range(4))
    page.get_by_text("Step rules").click()
    workbench.select_option("Attempts", "First only")
    workbench.fill_field("Step 3 within", "1")
    workbench.expect_column(1, ["20", "12", "0"])
    workbench.find_button("Add user filter").click()
    workbench.fill_field("At most", "2")
    workbench.expect_column(1, ["8", "0", "0"])
    assert workbench.read_query() == {
        "type": "funnel",
        "steps": [IMPRESSION, CLICK, {**PURCHASE, "within": "1h"}],
        "time_to_convert": True,
        "attempts": "first",
        "user_filters": [{"min_count": 1, "max_count": 2}],
    }


def test_funnel_columns_list_who_reached_a_step_and_who_dropped_off(workbench: Workbench) -> None:
    workbench.open_query({**FUNNEL, "breakdown": ["campaign"]})
    for name, expected in [
        ("Reached 3. purchase · spring", name_users(0, 2)),
        ("Dropped off before 2. click · summer", name_users(13, 15, 17, 19)),
    ]:
        assert workbench.list_sample(workbench.page.get_by_role("button", name=name)) == expected


def test_a_point_of_a_trend_lists_its_users(workbench: Workbench) -> None:
    workbench.open_query({**FUNNEL, "interval": "day", "to": "2025-06-02"})
    workbench.page.locator(".pointer-layer").hover()
    expect(workbench.page.get_by_role("tooltip")).to_contain_text("20.0%")
    workbench.page.locator(".pointer-layer").click()
    expect(workbench.page.locator(".user-list header")).to_contain_text("Complete: 4 users")


def test_the_heat_map_marks_incomplete_periods(workbench: Workbench) -> None:
    page, now = workbench.page, START
    times = [("a", now - timedelta(days=2)), ("b", now - timedelta(days=2)), ("a", now - timedelta(days=1)), ("c", now)]
    workbench.commit_events("recent", {}, [create_event(user_id, "visit", time) for user_id, time in times])
    query = {"type": "retention", "start": {}, "return": {}, "periods": 6, "to": now.date().isoformat()}
    workbench.open_query({**query, "mode": "on_or_after"}, "recent")
    expect(page.locator("td.incomplete")).to_have_text(["50.0%*", "50.0%*", "0%*"])
    workbench.open_query(query, "recent")
    expect(page.locator("td.heat")).to_have_text(["0%", "50.0%", "0%*"])
    expect(page.locator("td.incomplete")).to_have_text(["0%*"])
    assert workbench.list_sample(workbench.find_button("50.0%")) == {"a"}


@pytest.mark.parametrize("limit", [100, 2])
def test_sankey_flows_add_up(workbench: Workbench, limit: int) -> None:
    workbench.open_query({"type": "paths", "anchor": IMPRESSION, "depth": 3, "limit": limit})
    expect(workbench.page.locator(".node").first).to_be_visible()
    read_data = "elements => elements.map(element => ({...element.dataset}))"
    nodes, links = (workbench.page.locator(name).evaluate_all(read_data) for name in [".node", ".ribbon"])
    assert {node["kind"] for node in nodes} == {"label", "other", "end"}
    entering, leaving = Counter[int](), Counter[int]()
    for node in nodes:
        entering[int(node["column"])] += int(node["users"])
        leaving[int(node["column"])] += 0 if node["kind"] == "end" else int(node["users"])
    assert [entering[column] for column in range(4)] == [20, leaving[0], leaving[1], leaving[2]]
    assert sum(int(link["users"]) for link in links) == entering.total() - 20
    end_node = workbench.page.locator(".node[data-kind=end][data-column='1']")
    assert workbench.list_sample(end_node) == name_users(*range(12, 20))
    other_node = workbench.page.locator(".node[data-kind=other][data-column='2']")
    assert workbench.list_sample(other_node) == name_users(*range(6, 10))


def test_attribution_models_stand_side_by_side(workbench: Workbench) -> None:
    page = workbench.page
    query = {"type": "attribution", "conversion": PURCHASE, "value": "revenue", "touches": [CLICK]}
    workbench.open_query({**query, "breakdown": ["campaign"]})
    for model in ["Position based", "Markov"]:
        page.locator(".toggle", has_text=model).click()
    workbench.find_button("Value").click()
    expect(page.locator("th")).to_have_text(["campaign", "Last touch", "Position based", "Markov"])
    expect(page.locator("tbody tr").first.locator("td")).to_have_text(["spring", "20.50", "20.50", "20.50"])
    assert workbench.list_sample(page.get_by_role("button", name="summer · Position based")) == name_users(1, 3)
    expect(page.locator("tbody td:last-child button")).to_have_count(0)

    page.locator(".toggle", has_text="Markov").click()
    workbench.select_option("Over time", "Day")
    expect(page.get_by_role("heading", name="Last touch credit by day")).to_be_visible()


def test_frequency_shows_reach_and_conversion(workbench: Workbench) -> None:
    workbench.open_query({"type": "frequency", "events": {"event": ["impression", "click"]}, "conversion": PURCHASE})
    expect(workbench.page.locator(".tile strong")).to_have_text(["20", "32", "1.60", "20.0%"])
    column = workbench.page.get_by_role("button", name="Frequency 2:")
    assert workbench.list_sample(column) == name_users(*range(12))


@pytest.mark.parametrize(
    "query",
    [
        {"type": "count", "sum": "revenue"},
        {**FUNNEL, "time_to_convert": True},
        {**FUNNEL, "interval": "week"},
        {"type": "retention", "start": CLICK, "return": {}},
        {"type": "paths", "anchor": CLICK},
        {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK]},
        {"type": "frequency", "conversion": PURCHASE},
    ],
    ids=lambda query: query["type"],
)
def test_an_empty_range_has_no_invalid_numbers(workbench: Workbench, query: dict[str, object]) -> None:
    workbench.open_query({**query, "from": "2030-01-01"})
    markup = workbench.page.locator(".results").inner_html()
    assert [word for word in ["NaN", "undefined", "Infinity", "alert"] if word in markup] == []
