"""The query that runs, is saved or is linked is the one that the user sees and means."""

import json
from datetime import date, timedelta

import pytest
from playwright.sync_api import expect

from harness import Workbench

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
    workbench.find_button("Run").dblclick()
    workbench.expect_column(1, ["12", "4"])

    workbench.find_button("7 days").click()
    query = workbench.read_query()
    assert date.fromisoformat(query["to"]) - date.fromisoformat(query["from"]) == timedelta(7)
    assert (query["window"], query["timezone"]) == ("7d", "Asia/Kolkata")

    workbench.open_page("users")
    page.get_by_label("User id").fill(" u0 ")
    page.keyboard.press("Enter")
    expect(page.locator(".events strong")).to_have_text(["impression", "click", "purchase"])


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
