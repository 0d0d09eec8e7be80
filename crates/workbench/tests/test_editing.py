"""The query that runs, is saved or is linked is the one that the user sees and means."""

import json
from datetime import UTC, date, datetime, timedelta

import pytest
from playwright.sync_api import expect

from harness import DOUBLE_CLICKS, Workbench

IMPRESSION, CLICK, PURCHASE = ({"event": name} for name in ["impression", "click", "purchase"])
FUNNEL = {"type": "funnel", "steps": [IMPRESSION, CLICK, PURCHASE]}
PING = {"event": "ping"}


def test_funnel_rules_follow_their_steps(workbench: Workbench) -> None:
    page, limited_click = workbench.page, {**CLICK, "within": "1h"}
    workbench.open_query(
        {
            "type": "funnel",
            "steps": [PING, IMPRESSION, limited_click, PURCHASE],
            "hold_constant": {"property": "campaign", "steps": [2, 3]},
            "exclude": [{**PING, "after_step": 3}],
        }
    )
    expect(page.locator(".badge").last).to_have_text("Exclude")
    workbench.find_button("Remove").first.click()
    workbench.expect_column(1, ["20", "12", "4"])
    assert workbench.read_query() == {
        "type": "funnel",
        "steps": [IMPRESSION, limited_click, PURCHASE],
        "hold_constant": {"property": "campaign", "steps": [1, 2]},
        "exclude": [{**PING, "after_step": 2}],
    }

    workbench.find_button("Move up").nth(1).click()
    expect(page.locator(".toast")).to_have_text("Also removed the time limit of click")
    assert workbench.read_query()["exclude"] == [{**PING, "after_step": 1}]
    page.go_back()
    expect(page.get_by_label("Step 2 within", exact=True)).to_have_value("1")
    assert workbench.read_query()["steps"] == [IMPRESSION, limited_click, PURCHASE]


def test_a_new_step_is_not_held_and_a_held_step_without_the_property_is_named(workbench: Workbench) -> None:
    hold = {"hold_constant": {"property": "campaign"}}
    workbench.open_query({"type": "funnel", "steps": [IMPRESSION, CLICK], **hold})
    workbench.find_button("Add step").click()
    workbench.expect_column(1, ["20", "12", "12"])
    workbench.open_query({**FUNNEL, **hold})
    expect(workbench.page.locator(".warning")).to_contain_text('type "purchase" has the property "campaign"')


@pytest.mark.parametrize("query", [{**FUNNEL, "steps": [CLICK, PURCHASE]}, {"type": "count", "events": CLICK}])
@pytest.mark.parametrize("button", ["Run", "Save", "Builder"])
def test_the_text_in_the_json_tab_is_the_query(workbench: Workbench, query: dict[str, object], button: str) -> None:
    page = workbench.page
    workbench.open_query(FUNNEL)
    workbench.find_button("JSON").click()
    page.get_by_label("Query JSON").fill("{")
    workbench.find_button(button).click()
    expect(page.locator(".json-editor").get_by_role("alert")).to_be_visible()
    page.get_by_label("Query JSON").fill(json.dumps(query))
    workbench.find_button(button).click()
    if button == "Save":
        page.get_by_label("Name").fill("pasted")
        page.keyboard.press("Enter")
        expect(page.get_by_text("Query saved")).to_be_visible()
        workbench.open_page("saved")
        page.get_by_role("link", name="pasted").click()
    expect(page.locator(".tile strong", has_text="12").first).to_be_visible()
    assert workbench.read_query() == query


def test_a_repeated_field_in_the_json_tab_is_an_error(workbench: Workbench) -> None:
    page = workbench.page
    spring, click, punctuation = (
        json.dumps({"property": name, "op": operator, "value": value})
        for name, operator, value in [
            ("campaign", "eq", "spring"),
            ("event_type", "eq", "click"),
            ("campaign", "ne", '}"op": \\'),
        ]
    )
    workbench.open_query({"type": "count"})
    workbench.find_button("JSON").click()
    page.get_by_label("Query JSON").fill(f'{{"type": "count", "events": {{"where": [{spring}], "where": [{click}]}}}}')
    workbench.find_button("Run").click()
    expect(page.locator(".json-editor").get_by_role("alert")).to_contain_text('"where" appears twice')
    page.get_by_label("Query JSON").fill(
        f'{{"type": "count", "events": {{"where": [{spring}, {click}, {punctuation}]}}}}'
    )
    workbench.find_button("Run").click()
    expect(page.locator(".tile strong").first).to_have_text("6")


def test_input_is_read_as_people_type_it(workbench: Workbench) -> None:
    page = workbench.page
    condition = {"property": "revenue", "op": "ge", "value": 0}
    workbench.open_query({**FUNNEL, "steps": [CLICK, {**PURCHASE, "where": [condition]}], "window": "1h"})
    workbench.fill_field("Window", "7d")
    for text, value in [("1,000", 1000), (".5", 0.5)]:
        workbench.fill_field("Value", text)
        assert workbench.read_query()["steps"][1]["where"][0]["value"] == value
    for text, zone in [("New York", "America/New_York"), ("Kolkata", "Asia/Kolkata")]:
        page.locator("[data-field=timezone] button").click()
        page.get_by_label("Search time zones").fill(text)
        expect(page.locator(".picker:popover-open").get_by_role("option")).to_have_count(1)
        workbench.pick_choice(zone)
    workbench.expect_column(1, ["12", "4"])

    workbench.find_button("7 days").click()
    query = workbench.read_query()
    assert date.fromisoformat(query["to"]) - date.fromisoformat(query["from"]) == timedelta(7)
    assert (query["window"], query["timezone"]) == ("7d", "Asia/Kolkata")

    workbench.open_page("users")
    page.get_by_label("User id").fill(" u0 ")
    page.keyboard.press("Enter")
    expect(page.locator(".events strong")).to_have_text(["impression", "click", "purchase"])


@DOUBLE_CLICKS
def test_a_double_click_on_run_does_not_cancel(workbench: Workbench) -> None:
    workbench.open_query(FUNNEL)
    workbench.find_button("Run").dblclick()
    workbench.expect_column(1, ["20", "12", "4"])


def test_an_error_names_the_control_of_a_nested_field(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({**FUNNEL, "user_filters": [CLICK]})
    workbench.fill_field("At most", "1.5")
    expect(page.get_by_role("alert")).to_contain_text("At most: ")
    expect(page.get_by_role("alert")).to_contain_text("expected a whole number")
    expect(page.locator(".invalid")).to_have_attribute("aria-label", "At most")


def test_a_link_keeps_the_retention_group_and_needs_no_clipboard(workbench: Workbench) -> None:
    page = workbench.page
    page.add_init_script("Object.defineProperty(navigator, 'clipboard', {value: undefined})")
    query = {"type": "retention", "start": IMPRESSION, "return": {}, "breakdown": ["campaign"]}
    workbench.open_query(query)
    workbench.select_option("Group", "summer")
    workbench.find_button("Copy link").click()
    link = page.get_by_label("Link", exact=True).input_value()
    page.goto("about:blank")
    page.goto(link.replace("%22start%22%3A%7B%22event%22%3A%22impression%22%7D", "%22start%22%3A%7B%7D"))
    expect(page.get_by_label("Group", exact=True)).to_have_value("summer")


def test_unapplied_text_outlasts_the_page_after_the_builder_added_a_field(workbench: Workbench) -> None:
    page, query = workbench.page, {"type": "count", "events": PURCHASE}
    workbench.open_query({"type": "count", "events": CLICK})
    workbench.paste_query({"type": "count", "breakdown": ["campaign"]})
    workbench.find_button("Apply").click()
    workbench.wait_for_result()
    workbench.find_button("Builder").click()
    workbench.paste_query(query)
    page.get_by_role("link", name="Tables").click()
    expect(page.get_by_text("No tables")).to_be_visible()
    page.get_by_role("link", name="Trends").click()
    workbench.wait_for_result()
    assert [field.input_value() for field in page.get_by_label("Query JSON").all()] == [json.dumps(query)]


@pytest.mark.parametrize(
    ("text", "expected_position"),
    [
        ('{\n "type": "count",\n "limit": x\n}', "line 3, column 11"),
        ('{\n "type": "count"\n "limit": 1\n}', "line 3, column 2"),
        ('{"breakdown": ["a\\"",\n]}', "line 2, column 1"),
        ('{"type": "count"}\n}', "line 2, column 1"),
        ('{"type":\n', "line 2, column 1"),
    ],
)
def test_invalid_json_is_located_and_can_be_discarded(workbench: Workbench, text: str, expected_position: str) -> None:
    page = workbench.page
    workbench.open_query(FUNNEL)
    workbench.find_button("JSON").click()
    page.get_by_label("Query JSON").fill(text)
    workbench.find_button("Apply").click()
    expect(page.get_by_role("alert")).to_have_text(f"Invalid JSON in {expected_position}")
    workbench.find_button("Discard").click()
    assert json.loads(page.get_by_label("Query JSON").input_value()) == FUNNEL
    expect(page.locator(".notice")).to_have_count(0)


def test_the_click_that_leaves_an_edited_field_acts(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({**FUNNEL, "from": "today-3d", "to": "today+1d"})
    workbench.type_into_field("From", "today-5d")
    workbench.find_button("All time").click(delay=50)
    workbench.expect_column(1, ["20", "12", "4"])
    workbench.type_into_field("Window", "1h")
    # The locator's own click would wait for a disabled button, and repeat it.
    box = workbench.find_button("CSV").bounding_box()
    assert box
    path = workbench.download_file(lambda: page.mouse.click(box["x"] + 5, box["y"] + 5, delay=50))
    assert path.read_text().splitlines()[1].startswith("20,12,0,")


def test_a_window_in_weeks_and_a_reversed_range(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({**FUNNEL, "to": "2025-06-02"})
    workbench.fill_field("Window", "1w")
    assert workbench.read_query()["window"] == "7d"
    workbench.fill_field("From", "2025-06-05")
    expect(page.get_by_role("alert").locator("strong")).to_have_text("From: The date range ends before it starts.")
    workbench.fill_field("From", "2025-06-02")
    expect(page.locator(".notice.warning")).to_have_text("The date range ends before it starts.")


def test_presets_select_the_last_calendar_week_and_month(workbench: Workbench) -> None:
    def read_range() -> list[str]:
        return [workbench.read_query()[name] for name in ["from", "to"]]

    workbench.open_query(FUNNEL)
    today = datetime.now(UTC).date()
    monday, first_day = today - timedelta(today.weekday()), today.replace(day=1)
    workbench.find_button("Last week").click()
    assert read_range() == [str(monday - timedelta(7)), str(monday)]
    workbench.page.get_by_label("Move with today").click()
    assert read_range() == ["this_week-1w", "this_week"]
    workbench.find_button("Last month").click()
    assert read_range() == ["this_month-1mo", "this_month"]
    workbench.page.get_by_label("Move with today").click()
    assert read_range() == [str((first_day - timedelta(1)).replace(day=1)), str(first_day)]
    expect(workbench.find_button("Last month")).to_have_attribute("aria-pressed", "true")


def test_a_condition_on_a_property_that_the_type_lacks_has_a_warning(workbench: Workbench) -> None:
    condition = {"property": "campaign", "op": "eq", "value": "spring"}
    workbench.open_query({"type": "count", "events": {**PURCHASE, "where": [condition]}})
    expect(workbench.page.locator(".warning")).to_contain_text('type "purchase" has the property "campaign"')


def test_the_uses_of_a_computed_property_follow_its_name(workbench: Workbench) -> None:
    def create_query(name: str) -> dict[str, object]:
        computed = [{"name": name, "property": "campaign", "extract": "^s(.)"}]
        events = {"any": [{**CLICK, "where": [{"property": name, "op": "ne", "value": "part"}]}]}
        return {"type": "count", "events": events, "breakdown": [name], "computed": computed}

    workbench.open_query(create_query("part"))
    workbench.fill_field("Called", "campaign")
    expect(workbench.page.get_by_label("Called")).to_have_value("part")
    workbench.fill_field("Called", "letter")
    expect(workbench.page.locator("th").first).to_have_text("letter")
    expect(workbench.page.locator(".chip")).to_have_text("letter")
    assert workbench.read_query() == create_query("letter")
