"""Nothing that the page has shown to one token is shown to the next."""

import json

from playwright.sync_api import expect

from harness import Workbench, run_command

QUERY = {"type": "count", "events": {"where": [{"property": "campaign", "op": "eq", "value": "acme-secret"}]}}


def open_query(workbench: Workbench, token: str) -> None:
    """A link outlasts a failed attempt to sign in."""
    workbench.open_page("count", query=json.dumps(QUERY))
    workbench.sign_in("not-a-token")
    workbench.sign_in(token)
    workbench.expect_first_tile(1)
    assert workbench.read_query()["events"] == QUERY["events"]


def assert_no_secret(workbench: Workbench) -> None:
    workbench.wait_for_result()
    assert "acme" not in workbench.page.evaluate("location.href") + workbench.page.content()


def test_signing_out_clears_the_page_and_those_behind_back(secured_cluster) -> None:
    workbench, tokens = secured_cluster
    open_query(workbench, tokens["acme"])
    workbench.page.get_by_role("link", name="Saved").click()
    expect(workbench.page.locator("h1")).to_have_text("Saved queries")
    workbench.find_button("Sign out").click()
    workbench.sign_in(tokens["globex"])
    assert_no_secret(workbench)
    # The Back button, without waiting for a navigation that the page replaces at once.
    workbench.page.evaluate(
        "new Promise((resolve) => (addEventListener('hashchange', () => resolve()), history.back()))"
    )
    assert_no_secret(workbench)


def test_a_revoked_token_leaves_no_draft(secured_cluster) -> None:
    workbench, tokens = secured_cluster
    open_query(workbench, tokens["acme"])
    run_command("token", "revoke", "acme", "--url", workbench.url, USERSEQ_TOKEN=tokens["admin"])
    workbench.page.get_by_role("link", name="Saved").click()
    workbench.sign_in(tokens["globex"])
    workbench.page.get_by_role("link", name="Trends").click()
    expect(workbench.page.locator("h1")).to_have_text("Trends")
    assert_no_secret(workbench)
