"""The pages tell the truth to a token with a row filter, and about the items of such tokens."""

import json
from pathlib import Path

from playwright.sync_api import expect

from harness import run_command, wait_until


def test_a_filter_that_matches_nothing_is_not_an_empty_dataset(secured_cluster, tmp_path: Path) -> None:
    workbench, page = secured_cluster[0], secured_cluster[0].page
    arguments = ["--secret-file", tmp_path / "secret", "--name", "nobody", "--where", "advertiser=nobody"]
    token = run_command("token", "create", *arguments)
    workbench.open_page("users")
    workbench.sign_in(token)
    expect(page.get_by_text("No event passes the row filter")).to_be_visible()
    page.get_by_role("link", name="Saved").click()
    expect(page.locator(".page-header")).to_contain_text("unless they have a row filter")

    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url.rpartition("/")[2]))
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_text("No event passes the row filter")).to_be_visible()
    wait_until(lambda: page.title() and urls.count("queries") >= 3)
    assert [urls.count("cluster"), urls.count("loads")] == [1, 1]
    expect(page.get_by_text("A token that has a row filter")).to_be_visible()
    expect(page.get_by_role("alert")).to_have_count(0)


def test_a_report_of_a_namespace_is_not_run_with_other_tables(secured_cluster) -> None:
    workbench, tokens = secured_cluster
    page, members = workbench.page, {"type": "count", "user_filters": [{"audience": "vip"}]}
    for name, arguments in [
        ("acme", ["audience", "save", "ads", "vip", '{"type": "users"}']),
        ("admin", ["audience", "save", "ads", "vip", '{"type": "users"}']),
        ("acme", ["report", "save", "ads", "members", json.dumps(members)]),
        ("acme", ["report", "save", "ads", "total", '{"type": "count"}']),
        ("acme", ["dashboard", "save", "ads", "Main", "total"]),
    ]:
        run_command(*arguments, "--url", workbench.url, USERSEQ_TOKEN=tokens[name])
    workbench.open_page("saved")
    workbench.sign_in(tokens["admin"])
    assert "Main@advertiser=acme" in workbench.read_confirmation("Delete total@advertiser=acme")
    page.get_by_role("link", name="members@advertiser=acme").click()
    expect(page.get_by_role("alert")).to_contain_text("needs a token with that row filter")
    expect(page.locator(".tile")).to_have_count(0)

    page.get_by_role("link", name="Dashboards").click()
    page.get_by_role("link", name="Main@advertiser=acme").click()
    expect(page.locator(".notice.warning")).to_contain_text("row filter advertiser=acme")
    page.get_by_role("link", name="total").click()
    expect(page.locator("h1")).to_have_text("total@advertiser=acme")
    workbench.expect_first_tile(2)
    expect(page.locator(".notice.warning")).to_contain_text("row filter advertiser=acme")
