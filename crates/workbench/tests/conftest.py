"""Starts a browser, and one node that holds the dataset of `events`."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from events import PROPERTIES, START, create_event, create_events
from harness import (
    DOWNLOAD_DIRECTORY,
    IS_FIREFOX,
    TIMEOUT_SECONDS,
    Workbench,
    create_launch_options,
    run_command,
    start_node,
)

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    DOWNLOAD_DIRECTORY.mkdir()
    with sync_playwright() as playwright:
        browser_type = playwright.firefox if IS_FIREFOX else playwright.chromium
        yield browser_type.launch(**create_launch_options())
    shutil.rmtree(DOWNLOAD_DIRECTORY)


@pytest.fixture(scope="session")
def node_url(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with start_node(tmp_path_factory.mktemp("node")) as address:
        with browser.new_page() as page:
            Workbench(page, f"http://{address}").commit_events("ads", PROPERTIES, create_events())
        yield f"http://{address}"


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails its test on any uncaught exception or violation of the security policy."""
    errors: list[str] = []
    # The secured node's certificate comes from the cluster's own authority.
    with browser.new_context(viewport={"width": 1440, "height": 900}, ignore_https_errors=True) as context:
        context.set_default_timeout(TIMEOUT_SECONDS * 1000)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(str(error.stack)))
        page.on("console", lambda message: errors.append(message.text) if message.type == "error" else None)
        yield page
        # The error of a handler that is still running would fail the next test.
        page.unroute_all(behavior="ignoreErrors")
    assert [error for error in errors if not error.startswith("Failed to load resource")] == []


@pytest.fixture
def workbench(page: Page, node_url: str) -> Workbench:
    return Workbench(page, node_url)


@pytest.fixture
def dataset(workbench: Workbench, request: pytest.FixtureRequest) -> str:
    """The name of a copy of the dataset that the test may change."""
    name = request.node.originalname
    workbench.commit_events(name, PROPERTIES, create_events())
    return name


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
