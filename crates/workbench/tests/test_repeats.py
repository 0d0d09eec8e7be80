"""A write that got no answer may still arrive after the user has repeated it."""

from playwright.sync_api import expect

from harness import READS_REQUEST_BODIES, Workbench


@READS_REQUEST_BODIES
def test_a_late_copy_of_a_save_does_not_restore_a_deleted_report(workbench: Workbench, dataset: str) -> None:
    page, url = workbench.page, f"{workbench.url}/v1/datasets/{dataset}/reports/weekly"
    workbench.open_query({"type": "count"}, dataset)
    workbench.find_button("Save").click()
    page.route(url, lambda route: route.abort(), times=1)
    with page.expect_request(url) as first_attempt:
        workbench.save_as("weekly")
    expect(page.get_by_role("alert")).to_contain_text("no valid response")
    workbench.save_as("weekly")
    expect(page.get_by_text("Query saved")).to_be_visible()
    assert page.request.delete(url).ok
    assert page.request.fetch(first_attempt.value).ok
    assert page.request.delete(url).status == 404
