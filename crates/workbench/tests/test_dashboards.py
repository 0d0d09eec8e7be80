"""A dashboard shows each of its reports, with the arguments of its parameters."""

from playwright.sync_api import expect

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
