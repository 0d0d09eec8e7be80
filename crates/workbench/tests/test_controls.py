"""Each control sends what it shows, and the JSON tab, the URL, the request and the saved report agree."""

import json
from datetime import timedelta
from typing import Any

import pytest
from playwright.sync_api import expect

from events import MARKUP, START, create_event, create_events
from harness import DOUBLE_CLICKS, READS_REQUEST_BODIES, Workbench, wait_until

IMPRESSION, CLICK, PURCHASE = ({"event": name} for name in ["impression", "click", "purchase"])
FUNNEL = {"type": "funnel", "steps": [IMPRESSION, CLICK, PURCHASE]}
ATTRIBUTION = {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "breakdown": ["campaign"]}
EVENTS = create_events()


def count_users(*event_types: str) -> int:
    return len({event["user_id"] for event in EVENTS if event["event_type"] in event_types})


def count_events(before: str) -> int:
    return sum(event["timestamp"] < before for event in EVENTS)


def apply_query(workbench: Workbench, query: dict[str, Any]) -> dict[str, Any]:
    """Pastes `query`, and returns the request that it causes."""
    workbench.paste_query(query)
    with workbench.page.expect_request("**/query") as request:
        workbench.find_button("Apply").click()
    workbench.wait_for_result()
    return request.value.post_data_json


def test_an_alternative_widens_its_step(workbench: Workbench) -> None:
    workbench.open_query({"type": "funnel", "steps": [PURCHASE, {}]})
    workbench.find_button("Add alternative").first.click()
    workbench.page.locator(".matcher .matcher .event").last.click()
    workbench.pick_choice("ping")
    users = workbench.page.locator("tbody td:nth-child(2)").first
    expect(users).to_have_text(str(count_users("purchase", "ping")))
    workbench.find_button("Remove").last.click()
    expect(users).to_have_text(str(count_users("purchase")))
    assert workbench.read_query()["steps"] == [PURCHASE, {}]

    workbench.open_query({"type": "count", "events": {**CLICK, "any": [{}, PURCHASE]}})
    expect(workbench.page.locator(".badge")).to_have_text(["and either", "or"])


def test_before_excludes_its_date(workbench: Workbench) -> None:
    workbench.open_query({"type": "count", "to": "today+1d"})
    workbench.fill_field("Before", "2025-06-02")
    workbench.expect_first_tile(count_events(before="2025-06-02"))
    assert workbench.read_query()["to"] == "2025-06-02"


def test_an_impossible_date_is_an_error_on_its_field(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({"type": "count", "to": "2025-06-01"})
    field = page.get_by_label("Through")
    field.press("ArrowUp")
    expect(page.get_by_role("alert")).to_contain_text("Through:")
    expect(page.locator(".invalid")).to_contain_text("Through")
    workbench.fill_field("Through", "2025-06-01")
    workbench.expect_first_tile(count_events(before="2025-06-02"))

    # Part of a date in an empty input fires no `change`.
    page.get_by_label("From", exact=True).press("1")
    page.get_by_label("From", exact=True).blur()
    expect(page.get_by_role("alert")).to_contain_text("From:")

    workbench.open_page("count", query=json.dumps({"type": "count", "to": "2025-06-31"}))
    expect(page.get_by_label("Before")).to_have_value("2025-06-31")


def test_the_range_of_a_user_filter_is_the_one_on_screen(workbench: Workbench) -> None:
    query = {"type": "count", "events": CLICK, "from": "2025-06-01", "to": "2025-06-02", "user_filters": [PURCHASE]}
    workbench.open_query(query)
    workbench.fill_field("Since", "2025-06-01")
    until = workbench.page.get_by_label("Until")
    expect(until).to_have_value("2025-06-01")
    workbench.expect_first_tile(0)
    workbench.fill_field("Until", "2025-06-02")
    workbench.expect_first_tile(count_users("purchase"))
    workbench.fill_field("Until", "")
    expect(until).to_have_attribute("placeholder", "no limit")
    assert workbench.read_query()["user_filters"] == [{**PURCHASE, "from": "2025-06-01"}]


def test_a_held_value_goes_with_its_second_last_step(workbench: Workbench) -> None:
    hold = {"property": "campaign", "steps": [1, 2]}
    workbench.open_query({"type": "funnel", "steps": [CLICK, PURCHASE, {}], "hold_constant": hold})
    workbench.find_button("Remove").first.click()
    expect(workbench.page.locator(".toast")).to_have_text("Also removed the same value of campaign")
    workbench.expect_column(1, [str(count_users("purchase")), "0"])


def test_a_held_value_goes_when_its_steps_are_separated(workbench: Workbench) -> None:
    workbench.open_query({**FUNNEL, "hold_constant": {"property": "campaign", "steps": [1, 2]}})
    workbench.find_button("Move up").last.click()
    expect(workbench.page.locator(".toast")).to_have_text("Also removed the same value of campaign")
    workbench.expect_column(1, [str(count_users("impression")), str(count_users("purchase")), "0"])


def test_a_breakdown_stays_at_step_1_and_follows_a_later_step(workbench: Workbench) -> None:
    query = {"type": "funnel", "steps": [CLICK, IMPRESSION], "breakdown": ["event_type"]}
    workbench.open_query(query)
    workbench.find_button("Move up").last.click()
    expect(workbench.page.locator("tbody td")).to_contain_text(["impression", str(count_users("impression"))])
    assert workbench.read_query() == {**query, "steps": [IMPRESSION, CLICK]}

    workbench.open_query({**query, "steps": [IMPRESSION, PURCHASE, CLICK], "breakdown_step": 3})
    workbench.find_button("Move up").last.click()
    expect(workbench.page.locator("tbody td")).to_contain_text(["click", str(count_users("click"))])
    assert workbench.read_query()["breakdown_step"] == 2


@pytest.mark.parametrize(("name", "value"), [("account", 7199), ("revenue", 10.2), ("campaign", "spr")])
def test_enter_picks_exactly_the_typed_value(workbench: Workbench, name: str, value: object) -> None:
    workbench.open_query({"type": "count", "events": {"where": [{"property": name, "op": "in", "value": []}]}})
    workbench.find_button("Choose…").click()
    workbench.page.get_by_label(f"Search {name}").fill(str(value))
    workbench.page.keyboard.press("Enter")
    expect(workbench.find_button("Choose…")).to_have_count(0)
    wait_until(lambda: workbench.read_query()["events"]["where"][0]["value"])
    assert workbench.read_query()["events"]["where"][0]["value"] == [value]


def test_enter_picks_no_zone_that_only_contains_the_text(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query(FUNNEL)
    page.locator("[data-field=timezone] button").click()
    for text in ["EST", "MST"]:
        page.get_by_label("Search time zones").fill(text)
        page.keyboard.press("Enter")
        expect(page.get_by_text(f"“{text}” is not a choice")).to_be_in_viewport()
    assert workbench.read_query() == FUNNEL
    page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    expect(page.locator("[data-field=timezone] button")).to_have_text("Europe/Amsterdam")


@DOUBLE_CLICKS
def test_a_double_click_removes_one_step(workbench: Workbench) -> None:
    workbench.open_query({"type": "funnel", "steps": [{}, *FUNNEL["steps"]]})
    workbench.find_button("Remove").first.dblclick()
    assert workbench.read_query() == FUNNEL
    workbench.expect_column(1, [str(count_users(step["event"])) for step in [IMPRESSION, CLICK, PURCHASE]])


def test_custom_bounds_of_the_time_to_convert_survive_its_checkbox(workbench: Workbench) -> None:
    workbench.open_query({**FUNNEL, "time_to_convert": ["2d"]})
    checkbox = workbench.page.get_by_label("Measure the time to convert")
    checkbox.uncheck()
    checkbox.check()
    assert workbench.read_query()["time_to_convert"] == ["2d"]
    assert workbench.download_records()[0]["< 2 d"] == str(count_users("purchase"))


@pytest.mark.parametrize("first_text", ["14 days", "14 months", "14 dyas"])
def test_a_word_in_a_duration_does_not_turn_it_into_seconds(workbench: Workbench, first_text: str) -> None:
    workbench.open_query(FUNNEL)
    workbench.fill_field("Window", first_text)
    workbench.fill_field("Window", "14")
    assert workbench.read_query()["window"] == "14d"
    workbench.wait_for_result()
    workbench.expect_column(1, [str(count_users(step["event"])) for step in [IMPRESSION, CLICK, PURCHASE]])


def test_commas_separate_bounds(workbench: Workbench) -> None:
    computed = [{"name": "price", "property": "revenue", "buckets": [1]}]
    workbench.open_query({"type": "count", "events": PURCHASE, "computed": computed, "breakdown": ["price"]})
    for text, expected in [("1,000", [1000]), ("1,000 2,500", [1000, 2500]), ("100,200,300", [100, 200, 300])]:
        workbench.fill_field("Bounds", text)
        assert workbench.read_query()["computed"][0]["buckets"] == expected
    expect(workbench.page.get_by_label("Bounds")).to_have_value("100, 200, 300")
    expect(workbench.page.locator("tbody td")).to_contain_text(["< 100", str(count_users("purchase"))])


def test_going_back_discards_half_typed_text(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({**FUNNEL, "window": "1h"})
    workbench.fill_field("Window", "2d")
    workbench.expect_column(1, ["20", "12", "4"])
    page.get_by_label("Window", exact=True).press_sequentially("9")
    page.go_back()
    workbench.expect_column(1, ["20", "12", "0"])
    assert workbench.read_query()["window"] == "1h"


def test_no_hidden_field_fails_an_attribution(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query(
        {**ATTRIBUTION, "models": ["last_touch", "time_decay"], "value": "revenue", "rank_by": "value"}
    )
    workbench.fill_field("Half-life", "soon")
    expect(page.get_by_role("alert")).to_contain_text("Half-life")
    page.locator(".toggle", has_text="Time decay").click()
    workbench.find_button("revenue").click()
    workbench.pick_choice("None")
    workbench.expect_first_tile(count_users("purchase"))
    assert workbench.read_query() == {**ATTRIBUTION, "models": ["last_touch"], "rank_by": "conversions"}


@pytest.mark.parametrize(
    ("query", "button", "field"),
    [
        ({**ATTRIBUTION, "value": "revenue"}, "Conversions", {"rank_by": "value"}),
        ({"type": "paths", "anchor": CLICK}, "Top 10", {"flows": 1}),
    ],
)
@READS_REQUEST_BODIES
def test_the_request_is_the_pasted_text(
    workbench: Workbench, query: dict[str, Any], button: str, field: dict[str, Any]
) -> None:
    workbench.open_query(query)
    workbench.find_button(button).click()
    expect(workbench.find_button(button)).to_have_attribute("aria-pressed", "true")
    request = apply_query(workbench, {**query, **field})
    assert request.items() >= field.items()
    assert request == workbench.read_query() == json.loads(workbench.page.get_by_label("Query JSON").input_value())


def test_a_saved_attribution_downloads_the_groups_of_its_page(workbench: Workbench) -> None:
    revenues = {"frequent": [1, 1, 1], "valuable": [100]}
    events = []
    for campaign, amounts in revenues.items():
        for index, revenue in enumerate(amounts):
            events.append(create_event(f"{campaign}{index}", "click", START, campaign=campaign))
            events.append(create_event(f"{campaign}{index}", "purchase", START + timedelta(1), revenue=revenue))
    workbench.commit_events("ranked", {"campaign": "string", "revenue": "decimal"}, events)
    query = {**ATTRIBUTION, "value": "revenue", "limit": 1}
    for view, measure in [({}, sum), ({"metric": "conversions"}, len)]:
        expected = max(revenues, key=lambda campaign: measure(revenues[campaign]))
        workbench.open_query(query, "ranked", view=json.dumps(view))
        workbench.expect_column(0, [expected])
        workbench.find_button("Save").click()
        workbench.save_as(expected)
        expect(workbench.page.get_by_text("Query saved")).to_be_visible()
        workbench.open_page("saved", "ranked")
        assert [row["campaign"] for row in workbench.download_records(f"Download {expected}")] == [expected]

    workbench.open_query(query, "ranked", name="saved by a script")
    expect(workbench.page.get_by_text("The saved query has no rank_by")).to_be_visible()


def test_a_pasted_query_of_another_type_does_not_take_the_name_of_the_open_report(workbench: Workbench) -> None:
    workbench.open_query(FUNNEL, name="Weekly funnel")
    apply_query(workbench, {"type": "count", "events": CLICK})
    workbench.find_button("Save").click()
    expect(workbench.page.get_by_label("Name")).to_have_value("")


def test_unapplied_text_outlasts_the_page_and_blocks_the_download(workbench: Workbench) -> None:
    page, query = workbench.page, {"type": "count", "events": PURCHASE}
    workbench.open_query({"type": "count", "events": CLICK})
    workbench.paste_query(query)
    expect(workbench.find_button("CSV")).to_be_disabled()
    page.get_by_role("link", name="Tables").click()
    expect(page.get_by_text("No tables")).to_be_visible()
    page.get_by_role("link", name="Trends").click()
    expect(page.get_by_label("Query JSON")).to_have_value(json.dumps(query))
    expect(page.get_by_text("The result is not that of the text")).to_be_visible()
    workbench.find_button("Run").click()
    assert workbench.download_records()[0]["users"] == str(count_users("purchase"))


def test_a_held_computed_property_without_values_is_named(workbench: Workbench) -> None:
    computed = [{"name": "initial", "property": "campaign", "extract": "^(s)"}]
    query = {**FUNNEL, "computed": computed, "hold_constant": {"property": "initial"}}
    workbench.open_query(query)
    expect(workbench.page.locator(".warning")).to_contain_text('type "purchase" has the property "campaign"')
    workbench.open_query({**query, "steps": [CLICK, {"event": MARKUP}]})
    expect(workbench.page.locator(".warning")).to_contain_text("No event of step 2 has initial")


@pytest.mark.parametrize(
    "options",
    [{"interval": "day"}, {"time_to_convert": True}, {"first_time": True}, {"hold_constant": {"property": "campaign"}}],
)
def test_moving_the_first_step_of_a_grouped_funnel_keeps_it_valid(
    workbench: Workbench, options: dict[str, Any]
) -> None:
    workbench.open_query({"type": "funnel", "steps": [CLICK, IMPRESSION], "breakdown": ["campaign"], **options})
    with workbench.page.expect_response("**/query") as response:
        workbench.find_button("Move up").last.click()
    assert response.value.ok, response.value.text()
    assert "breakdown_step" not in workbench.read_query()
