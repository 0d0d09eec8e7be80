"""An open report keeps its name through edits, and the Saved page changes it only on request."""

from typing import Any

import pytest
from playwright.sync_api import expect

from harness import Workbench

COUNT = {"type": "count", "breakdown": ["campaign"], "from": "2025-06-01"}


def list_reports(workbench: Workbench, dataset: str) -> dict[str, Any]:
    reports = workbench.page.request.get(f"{workbench.url}/v1/datasets/{dataset}/reports").json()["reports"]
    return {report["name"]: report["query"] for report in reports}


def put_report(workbench: Workbench, dataset: str, name: str, query: dict[str, Any]) -> str:
    """Returns the URL of the report."""
    url = f"{workbench.url}/v1/datasets/{dataset}/reports/{name}"
    assert workbench.page.request.put(url, data={"query": query}).ok
    return url


@pytest.mark.parametrize("tab", ["Builder", "JSON"])
def test_an_edited_report_keeps_its_name_and_is_marked(workbench: Workbench, dataset: str, tab: str) -> None:
    page, title = workbench.page, workbench.page.locator("h1")
    put_report(workbench, dataset, "weekly", COUNT)
    workbench.open_page("saved", dataset)
    page.get_by_role("link", name="weekly").click()
    workbench.wait_for_result()
    expect(title).to_have_text("weekly")
    if tab == "Builder":
        workbench.fill_field("From", "2025-06-02")
    else:
        workbench.paste_query({**COUNT, "from": "2025-06-02"})
        workbench.find_button("Apply").click()
    expect(title).to_have_text("Unsavedweekly")
    page.reload()
    expect(title).to_have_text("Unsavedweekly")

    workbench.find_button("Save").click()
    expect(page.get_by_label("Name")).to_have_value("weekly")
    workbench.find_button("Replace").click()
    expect(title).to_have_text("weekly")
    assert list_reports(workbench, dataset)["weekly"]["from"] == "2025-06-02"


def test_the_order_of_fields_is_no_edit(workbench: Workbench, dataset: str) -> None:
    put_report(workbench, dataset, "weekly", COUNT)
    workbench.open_query({**COUNT, "limit": 1}, dataset, name="weekly")
    expect(workbench.page.locator("h1")).to_have_text("Unsavedweekly")
    workbench.paste_query(dict(reversed(COUNT.items())))
    workbench.find_button("Apply").click()
    expect(workbench.page.locator("h1")).to_have_text("weekly")


def test_a_rename_keeps_the_query_and_replaces_no_other_report(workbench: Workbench, dataset: str) -> None:
    other_query = {"type": "count"}
    put_report(workbench, dataset, "weekly", COUNT)
    put_report(workbench, dataset, "other", other_query)
    workbench.open_page("saved", dataset)
    workbench.find_button("Rename weekly").click()
    workbench.save_as("weekly")
    expect(workbench.page.locator("dialog")).to_have_count(0)
    workbench.find_button("Rename weekly").click()
    workbench.save_as("other")
    expect(workbench.page.get_by_role("alert")).to_contain_text("already exists")
    workbench.save_as("monthly")
    workbench.expect_column(0, ["monthly", "other"])
    assert list_reports(workbench, dataset) == {"monthly": COUNT, "other": other_query}


def test_a_link_is_revoked_only_after_a_confirmation(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    link = workbench.url + page.request.post(f"{put_report(workbench, dataset, 'weekly', COUNT)}/link").json()["path"]
    workbench.open_page("saved", dataset)
    button = workbench.find_button("Revoke the CSV link of weekly")
    page.once("dialog", lambda dialog: dialog.dismiss())
    with page.expect_response("**/reports"):
        button.click()
    assert page.request.get(link).ok
    page.once("dialog", lambda dialog: dialog.accept())
    button.click()
    expect(button).to_have_count(0)
    assert page.request.get(link).status == 401


@pytest.mark.parametrize("action", ["rename", "save"])
def test_a_link_does_not_serve_the_query_that_replaces_its_report(
    workbench: Workbench, dataset: str, action: str
) -> None:
    page, name, other_query = workbench.page, f"linked-{action}", {"type": "count", "events": {}}
    link = workbench.url + page.request.post(f"{put_report(workbench, dataset, name, COUNT)}/link").json()["path"]
    if action == "rename":
        put_report(workbench, dataset, "all", other_query)
        workbench.open_page("saved", dataset)
        workbench.find_button("Rename all").click()
        workbench.save_as(name)
        expect(page.get_by_role("alert")).to_contain_text("already exists")
    else:
        workbench.open_query(other_query, dataset)
        workbench.find_button("Save").click()
        page.get_by_label("Name", exact=True).fill(name)
    page.once("dialog", lambda dialog: dialog.dismiss())
    workbench.find_button("Replace").click()
    expect(page.get_by_role("alert")).to_contain_text("Choose another name")
    expect(page.get_by_role("alert")).not_to_contain_text("already exists")
    assert page.request.get(link).ok
    assert list_reports(workbench, dataset)[name] == COUNT
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Replace").click()
    expect(page.locator("dialog")).to_have_count(0)
    assert page.request.get(link).status == 401
    assert list_reports(workbench, dataset)[name] == other_query


def test_a_link_can_be_clicked_in_another_page(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    link = workbench.url + page.request.post(f"{put_report(workbench, dataset, 'weekly', COUNT)}/link").json()["path"]
    # The node under another host name is another site.
    page.goto(workbench.url.replace("127.0.0.1", "localhost"))
    expect(page.locator("nav")).to_be_visible()
    path = workbench.download_file(lambda: page.evaluate("link => { location.href = link }", link))
    assert path.read_text().startswith("campaign,events,users,snapshot\n")
    assert page.request.get(link, headers={"Host": "rebound.invalid"}).status == 403
    assert page.request.delete(link.partition("?")[0], headers={"Sec-Fetch-Site": "cross-site"}).status == 403
