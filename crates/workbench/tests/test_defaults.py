"""No control or default changes the question unasked, and what cuts or ages a number is shown beside it."""

import csv
import re
from typing import Any

import pytest
from playwright.sync_api import expect

from events import START, create_event
from harness import Workbench, run_command

IMPRESSION, CLICK, PURCHASE = ({"event": name} for name in ["impression", "click", "purchase"])
ATTRIBUTION = {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "breakdown": ["campaign"]}


def test_a_maximum_keeps_the_users_who_did_the_event(workbench: Workbench) -> None:
    workbench.open_query({"type": "count", "events": IMPRESSION, "user_filters": [PURCHASE]})
    for maximum, expected_count, expected_minimum in [("2", 4, "1"), ("0", 16, ""), ("3", 4, "1")]:
        workbench.fill_field("At most", maximum)
        expect(workbench.page.get_by_label("At least")).to_have_value(expected_minimum)
        workbench.expect_first_tile(expected_count)
    workbench.fill_field("At least", "")
    workbench.expect_first_tile(20)
    expect(workbench.page.get_by_label("At least")).to_have_attribute("placeholder", "0")


def test_frequency_counts_all_exposures_or_says_that_it_does_not(workbench: Workbench) -> None:
    types = ["impression", "purchase", "impression"]
    events = [create_event("a", name, START.replace(hour=hour)) for hour, name in enumerate(types)]
    workbench.commit_events("exposures", {}, events)
    exposures = workbench.page.locator(".tile", has_text="Exposures").locator("strong")
    workbench.open_page("frequency", "exposures")
    expect(exposures).to_have_text("2")
    workbench.open_query({"type": "frequency", "events": IMPRESSION, "conversion": PURCHASE}, "exposures")
    expect(exposures).to_have_text("1")
    expect(workbench.page.get_by_text("only the events before a user's first conversion")).to_be_visible()


@pytest.mark.parametrize(("end", "mark"), [("2025-06-02", ""), ("2025-06-03", "*")])
def test_numbers_that_new_users_can_raise_are_marked(workbench: Workbench, end: str, mark: str) -> None:
    """The data ends on June 2."""
    page, paths = workbench.page, {"type": "paths", "anchor": CLICK, "direction": "backward", "to": end}
    workbench.open_query(paths)
    expect(page.locator("th").last).to_have_text(f"Users{mark}")
    flat_result = page.request.post(f"{workbench.url}/v1/datasets/ads/query?format=csv", data=paths).text()
    records = [*workbench.download_records(), *csv.DictReader(flat_result.splitlines())]
    assert {record["is_complete"] for record in records} == {"false" if mark else "true"}

    funnel = {"type": "funnel", "steps": [CLICK, PURCHASE], "to": end}
    workbench.open_query(funnel)
    expect(page.locator(".tile > span", has_text="Entered")).to_have_text(f"Entered{mark}")
    workbench.open_query({**funnel, "breakdown": ["campaign"]})
    expect(page.locator("th").nth(1)).to_have_text(f"1. click{mark}")

    workbench.open_query({"type": "retention", "start": CLICK, "return": {}, "interval": "month", "to": end})
    workbench.expect_column(1, [f"12{mark}"])


@pytest.mark.parametrize("fields", [{}, {"interval": "day"}, {"touches": [{"event": "ping"}]}])
def test_an_attribution_downloads_the_records_of_its_flat_result(workbench: Workbench, fields: dict[str, Any]) -> None:
    spring_click = {**CLICK, "where": [{"property": "campaign", "op": "eq", "value": "spring"}]}
    query = {**ATTRIBUTION, "touches": [spring_click], "value": "revenue", "models": ["last_touch", "linear"], **fields}
    workbench.open_query(query)
    records = workbench.download_records()
    flat_result = workbench.page.request.post(f"{workbench.url}/v1/datasets/ads/query?format=csv", data=query).text()
    expected_records = list(csv.DictReader(flat_result.splitlines()))
    names = expected_records[0].keys() - {"snapshot"}
    assert [[record[name] for name in names] for record in records] == [
        [record[name] for name in names] for record in expected_records
    ]
    assert sum(float(record["value"]) for record in records if record["model"] == "linear") == 41


def test_enter_in_a_new_picker_keeps_the_value(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({"type": "count", "events": PURCHASE})
    page.locator(".picker-button.event").click()
    expect(page.locator(".picker [role=option]").first).to_be_visible()
    page.keyboard.press("Enter")
    expect(page.locator(".picker")).to_have_count(0)
    assert workbench.read_query()["events"] == PURCHASE
    page.locator(".picker-button.event").click()
    page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    expect(page.locator(".picker-button.event")).to_have_text("Any event")


def test_a_model_that_is_turned_on_again_has_its_parameter(workbench: Workbench) -> None:
    workbench.open_query({**ATTRIBUTION, "models": ["linear", "time_decay"], "half_life": "2d"})
    toggle = workbench.page.locator(".toggle", has_text="Time decay")
    toggle.click()
    assert "half_life" not in workbench.read_query()
    toggle.click()
    expect(workbench.page.get_by_label("Half-life", exact=True)).to_have_value("2")
    assert workbench.read_query()["half_life"] == "2d"


def test_a_query_with_an_earlier_name_of_a_property_can_be_edited(workbench: Workbench) -> None:
    page, campaigns = workbench.page, ["spring", "summer"]
    events = [
        create_event("a", "click", START.replace(hour=hour), campaign=name) for hour, name in enumerate(campaigns)
    ]
    events.append(create_event("a", "purchase", START, revenue=10))
    workbench.commit_events("renamed", {"campaign": "string", "revenue": "decimal"}, events)
    for names in [("campaign", "promotion"), ("promotion", "offer"), ("revenue", "sales")]:
        run_command("dataset", "rename-property", "renamed", *names, "--url", workbench.url)

    where = [{"property": "promotion", "op": "eq", "value": "spring"}]
    workbench.open_query({"type": "count", "events": {"where": where}}, "renamed")
    workbench.select_option("Operator", "starts with")
    workbench.fill_field("Value", "s")
    workbench.expect_first_tile(2)
    workbench.open_query({"type": "count", "sum": "revenue"}, "renamed")
    expect(page.locator(".tile strong").last).to_have_text("10.00")

    workbench.open_query(ATTRIBUTION, "renamed")
    page.locator("tbody .number-link").click()
    expect(page.locator(".events [aria-current]")).to_contain_text("summer")


@pytest.mark.parametrize("query_type", ["funnel", "attribution"])
def test_a_query_without_its_required_fields_gets_the_error_of_the_server(
    workbench: Workbench, query_type: str
) -> None:
    page = workbench.page
    workbench.open_query({"type": "count"})
    workbench.paste_query({"type": query_type})
    workbench.find_button("Apply").click()
    expect(page.locator("h1")).to_have_text(query_type.title())
    expect(page.locator(".results").get_by_role("alert")).to_contain_text(re.compile("steps|touches", re.IGNORECASE))
    assert "undefined" not in page.locator("main").inner_text()
