"""Starts a browser, and one node that holds the dataset of `events`."""

import shutil
from collections.abc import Iterator
from typing import Any

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from events import PROPERTIES, create_events
from harness import BROWSER, DOWNLOAD_DIRECTORY, IS_FIREFOX, TIMEOUT_SECONDS, Workbench, start_node

# This channel drives an unpatched Firefox, over WebDriver BiDi. The panel of downloads would take the focus.
FIREFOX_OPTIONS: dict[str, Any] = {
    "channel": "moz-firefox",
    "firefox_user_prefs": {"browser.download.alwaysOpenPanel": False},
}

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    executable_path = shutil.which(BROWSER)
    assert executable_path, f"install {BROWSER}, or set USERSEQ_BROWSER to a Chromium, Chrome or Firefox executable"
    DOWNLOAD_DIRECTORY.mkdir()
    with sync_playwright() as playwright:
        browser_type, options = (playwright.firefox, FIREFOX_OPTIONS) if IS_FIREFOX else (playwright.chromium, {})
        yield browser_type.launch(executable_path=executable_path, downloads_path=DOWNLOAD_DIRECTORY, **options)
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
