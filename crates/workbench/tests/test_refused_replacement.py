"""A replacement that the node refuses changes nothing. Uses the fixtures of crates/workbench/tests."""

import json

import pytest
from playwright.sync_api import expect

from harness import Workbench


@pytest.mark.parametrize("has_trigger", [True, False])
def test_refused_replacement_keeps_link(workbench: Workbench, dataset: str, has_trigger: bool) -> None:
    """Steps: save an invalid query under the name of a report that has a link, or under a new name as the control."""
    page, name = workbench.page, f"linked-{has_trigger}"
    url = f"{workbench.url}/v1/datasets/{dataset}/reports/{name}"
    assert page.request.put(url, data={"query": {"type": "count"}}).ok
    link = workbench.url + page.request.post(f"{url}/link").json()["path"]
    workbench.open_page("count", dataset, query=json.dumps({"type": "count", "breakdown": ["missing"]}))
    workbench.find_button("Save").click()
    page.on("dialog", lambda dialog: dialog.accept())
    workbench.save_as(name if has_trigger else "other")
    expect(page.locator("dialog")).to_contain_text("unknown property")
    assert page.request.get(url).json()["query"] == {"type": "count"}
    if (status := page.request.get(link).status) != 200:
        pytest.fail(f"expected status 200 from the link of the unchanged report, actual {status}")
