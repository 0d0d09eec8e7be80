"""Nothing that the page has shown to one token is shown to the next."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from events import START, create_event
from harness import Workbench, run_command, start_node

QUERY = {"type": "count", "events": {"where": [{"property": "campaign", "op": "eq", "value": "acme-secret"}]}}


@pytest.fixture
def secured_cluster(page: Page, tmp_path: Path) -> Iterator[tuple[Workbench, dict[str, str]]]:
    """Yields the workbench, and the tokens of an admin and two advertisers."""
    secret_file, events_file = tmp_path / "secret", tmp_path / "events.ndjson"
    run_command("secret", "create", secret_file)
    options = {name: ["--role", "read", "--where", f"advertiser={name}"] for name in ["acme", "globex"]}
    tokens = {
        name: run_command("token", "create", "--secret-file", secret_file, "--name", name, *arguments)
        for name, arguments in {**options, "admin": ["--role", "admin"]}.items()
    }
    events = [create_event(name, "click", START, advertiser=name, campaign=f"{name}-secret") for name in options]
    events_file.write_text("\n".join(map(json.dumps, events)))
    with start_node(tmp_path, "--secret-file", secret_file, token=tokens["admin"]) as address:
        run_command("load", "ads", events_file, "--url", address, USERSEQ_TOKEN=tokens["admin"])
        yield Workbench(page, f"https://{address}"), tokens


def sign_in(workbench: Workbench, token: str) -> None:
    with workbench.page.expect_event("load"):
        workbench.page.get_by_label("Token").fill(token)
        workbench.find_button("Sign in").click()


def open_query(workbench: Workbench, token: str) -> None:
    """A link outlasts a failed attempt to sign in."""
    workbench.open_page("count", query=json.dumps(QUERY))
    sign_in(workbench, "not-a-token")
    sign_in(workbench, token)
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
    sign_in(workbench, tokens["globex"])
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
    sign_in(workbench, tokens["globex"])
    workbench.page.get_by_role("link", name="Trends").click()
    expect(workbench.page.locator("h1")).to_have_text("Trends")
    assert_no_secret(workbench)
