"""A dashboard shows each of its reports, with the arguments of its parameters."""

from typing import Any

from playwright.sync_api import expect

from events import START, create_event
from harness import Workbench

CLICK, PURCHASE = {"event": "click"}, {"event": "purchase"}
QUERIES = {
    "funnel": {"type": "funnel", "steps": [CLICK, PURCHASE]},
    "retention": {"type": "retention", "start": CLICK, "return": PURCHASE},
    "paths": {"type": "paths", "anchor": CLICK},
    "attribution": {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "breakdown": "campaign"},
    "frequency": {"type": "frequency"},
}


def test_a_dashboard_is_saved_and_shows_its_reports(workbench: Workbench, dataset: str) -> None:
    page, url = workbench.page, f"{workbench.url}/v1/datasets/{dataset}/reports"
    definitions = {name: {"query": query} for name, query in QUERIES.items()} | {
        "count": {"query": {"type": "count", "events": CLICK}, "parameters": {"kind": ["/events/event"]}},
        "invalid": {"query": {"type": "count", "sum": "absent"}, "is_unchecked": True},
    }
    for name, definition in definitions.items():
        assert page.request.put(f"{url}/{name}", data=definition).ok
    names = ["count", *QUERIES, "invalid"]
    workbench.open_page("dashboards", dataset)
    workbench.find_button("New").click()
    for name in names:
        page.get_by_role("checkbox", name=name).check()
    workbench.save_as("Main")
    page.get_by_role("link", name="Main").click()

    tiles = page.locator(".dashboard-tile")
    expect(tiles.locator("> h2")).to_have_text(names)
    expect(tiles.locator(".status-line")).to_have_count(len(names) - 1)
    expect(tiles.last.get_by_role("alert")).to_contain_text("absent")
    expect(tiles.first.locator(".tile strong").first).to_have_text("12")

    assert page.request.delete(f"{url}/paths").ok
    page.get_by_label("kind").fill("purchase")
    workbench.find_button("Apply").click()
    expect(tiles.first.locator(".tile strong").first).to_have_text("4")
    expect(page.get_by_text("“paths” no longer exists")).to_be_visible()
    tiles.first.get_by_role("link", name="count").click()
    workbench.expect_first_tile("4")

    workbench.open_page("dashboards", dataset)
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Delete Main").click()
    expect(page.get_by_text("No dashboards")).to_be_visible()


def open_dashboard(workbench: Workbench, dataset: str, report: dict[str, Any]) -> None:
    workbench.put_item(f"{dataset}/reports/report", report)
    workbench.put_item(f"{dataset}/dashboards/Main", {"reports": ["report"]})
    workbench.open_page("dashboards", dataset, name="Main")


def test_the_defaults_are_shown_and_an_invalid_argument_can_be_corrected(workbench: Workbench, dataset: str) -> None:
    page, query = workbench.page, {"type": "count", "events": CLICK, "user_filters": [{"min_count": 1}]}
    parameters = {"kind": ["/events/event"], "times": ["/user_filters/0/min_count"]}
    open_dashboard(workbench, dataset, {"query": query, "parameters": parameters})
    expect(page.get_by_label("kind")).to_have_attribute("placeholder", "click")
    expect(page.locator(".dashboard-tile > small")).to_have_text("kind: click · times: 1")
    page.get_by_label("times").fill("many")
    workbench.find_button("Apply").click()
    expect(page.get_by_role("alert")).to_contain_text("many")
    page.get_by_label("times").fill("3")
    workbench.find_button("Apply").click()
    expect(page.locator(".dashboard-tile > small")).to_have_text("kind: click · times: 3")
    expect(page.get_by_label("times")).to_have_attribute("placeholder", "1")


def test_an_attribution_with_a_limit_has_the_rows_of_its_report(workbench: Workbench) -> None:
    """By value, `late` would be the only group."""
    journeys = [("early", "middle", 1), ("early", "middle", 1), ("late", "late", 100)]
    events = [
        create_event(str(index), event_type, START.replace(hour=hour), **properties)
        for index, (first, last, revenue) in enumerate(journeys)
        for hour, (event_type, properties) in enumerate(
            [("click", {"campaign": first}), ("click", {"campaign": last}), ("purchase", {"revenue": revenue})]
        )
    ]
    workbench.commit_events("limited", {"campaign": "string", "revenue": "decimal"}, events)
    query = {**QUERIES["attribution"], "value": "revenue", "models": ["first_touch", "last_touch"], "limit": 1}
    open_dashboard(workbench, "limited", {"query": query})
    for index, expected in enumerate([["early", "middle"], ["2", "\N{EN DASH}"], ["\N{EN DASH}", "2"]]):
        workbench.expect_column(index, expected)
    rows = workbench.page.request.get(f"{workbench.url}/v1/datasets/limited/reports/report/result").json()["rows"]
    assert [(row["group"], row["conversions"]) for row in rows] == [(["early"], 2), (["middle"], 2)]


def test_editing_the_name_renames_a_dashboard(workbench: Workbench, dataset: str) -> None:
    open_dashboard(workbench, dataset, {"query": {"type": "count"}})
    workbench.open_page("dashboards", dataset)
    workbench.find_button("Edit Main").click()
    workbench.save_as("Sales")
    workbench.expect_column(0, ["Sales"])
    workbench.expect_column(1, ["report"])
