"""Drives a real node, from the binary that USERSEQ_BIN names, and the page that it serves."""

import csv
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlencode

import pytest
from playwright.sync_api import Locator, Page, expect

BINARY = os.environ.get("USERSEQ_BIN", str(Path(__file__).parents[3] / "target/debug/userseq"))
BROWSER = os.environ.get("USERSEQ_BROWSER", "chromium")
IS_FIREFOX = "firefox" in Path(BROWSER).name
DOWNLOAD_DIRECTORY = Path(tempfile.gettempdir()) / f"userseq-downloads-{os.getpid()}"
TIMEOUT_SECONDS = 60
READS_REQUEST_BODIES = pytest.mark.skipif(IS_FIREFOX, reason="Playwright does not get request bodies from Firefox")
DOUBLE_CLICKS = pytest.mark.skipif(IS_FIREFOX, reason="Playwright's double click is two single clicks in Firefox")


def create_launch_options() -> dict[str, Any]:
    executable_path = shutil.which(BROWSER)
    assert executable_path, f"install {BROWSER}, or set USERSEQ_BROWSER to a Chromium, Chrome or Firefox executable"
    options = {"executable_path": executable_path, "downloads_path": DOWNLOAD_DIRECTORY}
    # This channel drives an unpatched Firefox, over WebDriver BiDi. The panel of downloads would take the focus.
    firefox_options = {"channel": "moz-firefox", "firefox_user_prefs": {"browser.download.alwaysOpenPanel": False}}
    return options | firefox_options if IS_FIREFOX else options


def find_free_ports(count: int) -> list[int]:
    with ExitStack() as listeners:
        return [listeners.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


def run_command(*arguments: str | Path, **environment: str) -> str:
    return subprocess.check_output([BINARY, *arguments], env={**os.environ, **environment}, text=True).strip()


@contextmanager
def spawn_node(directory: Path, *arguments: str | Path) -> Iterator[str]:
    """Yields the address of a new node."""
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    command = [BINARY, "node", "--threads", "2", "--data-dir", directory / "data", "--listen", address, *arguments]
    with subprocess.Popen(command, env={**os.environ, "USERSEQ_LOG": "warn"}) as process:
        try:
            yield address
        finally:
            process.terminate()


@contextmanager
def start_node(directory: Path, *arguments: str | Path, token: str | None = None) -> Iterator[str]:
    """Yields the address of a cluster of one node."""
    with spawn_node(directory, *arguments) as address:
        environment = {"USERSEQ_TOKEN": token} if token else {}
        run_command("cluster", "init", "--url", address, f"--retry-timeout={TIMEOUT_SECONDS}s", **environment)
        yield address


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


@dataclass
class Workbench:
    page: Page
    url: str

    def open_page(self, page_name: str, dataset: str = "ads", **parameters: str) -> None:
        self.page.goto("about:blank")
        self.page.goto(f"{self.url}/#/{page_name}?{urlencode({'dataset': dataset, **parameters})}")

    def open_query(self, query: dict[str, Any], dataset: str = "ads", **parameters: str) -> None:
        self.open_page(query["type"], dataset, query=json.dumps(query), **parameters)
        self.wait_for_result()

    def sign_in(self, token: str) -> None:
        with self.page.expect_event("load"):
            self.page.get_by_label("Token").fill(token)
            self.find_button("Sign in").click()

    def run_sql(self, sql: str, dataset: str = "ads") -> None:
        self.open_page("sql", dataset, sql=sql)
        self.find_button("Run").click()

    def put_item(self, path: str, body: object) -> None:
        """`path` starts with the name of a dataset."""
        response = self.page.request.put(f"{self.url}/v1/datasets/{path}", data=body)
        assert response.ok, response.text()

    def read_confirmation(self, button: str) -> str:
        """Presses `button`, and returns the text of the confirmation, which it declines."""
        messages = []
        self.page.once("dialog", lambda dialog: (messages.append(dialog.message), dialog.dismiss()))
        self.find_button(button).click()
        # A call of the page lets Playwright run the handler.
        wait_until(lambda: self.page.request.get(f"{self.url}/v1/health").ok and messages)
        return messages[0]

    def wait_for_result(self) -> None:
        expect(self.find_button("Run")).to_be_visible()
        expect(self.page.locator(".analysis .status-line")).to_be_visible()

    def read_query(self) -> dict[str, Any]:
        return json.loads(parse_qs(self.page.evaluate("location.hash").partition("?")[2])["query"][0])

    def paste_query(self, query: dict[str, Any]) -> None:
        """Types `query` into the JSON tab, without applying it."""
        self.find_button("JSON").click()
        self.page.get_by_label("Query JSON").fill(json.dumps(query))

    def save_as(self, name: str) -> None:
        """Submits the open dialog."""
        self.page.get_by_label("Name", exact=True).fill(name)
        self.page.keyboard.press("Enter")

    def expect_first_tile(self, expected: object) -> None:
        expect(self.page.locator(".results:not([aria-busy]) .tile strong").first).to_have_text(str(expected))

    def find_button(self, name: str) -> Locator:
        return self.page.get_by_role("button", name=name, exact=True)

    def pick_choice(self, label: str) -> None:
        self.page.locator(".picker:popover-open").get_by_text(label, exact=True).click()

    def fill_field(self, label: str, text: str) -> None:
        self.type_into_field(label, text).blur()

    def type_into_field(self, label: str, text: str) -> Locator:
        """Presses keys, because Firefox fires no `change` after Playwright's `fill` of a text input."""
        field = self.page.get_by_label(label, exact=True)
        if field.get_attribute("type") == "date":
            field.fill(text)
        else:
            field.select_text()
            field.press("Delete")
            field.press_sequentially(text)
        return field

    def select_option(self, label: str, option: str) -> None:
        self.page.get_by_label(label, exact=True).select_option(label=option)

    def expect_column(self, index: int, expected: list[str]) -> None:
        expect(self.page.locator(f"tbody td:nth-child({index + 1})")).to_have_text(expected)

    def list_sample(self, number: Locator) -> set[str]:
        """Activates a number, and returns the users in the drawer."""
        number.press("Enter")
        expect(self.page.locator(".drawer .events")).to_be_visible()
        user_ids = set(self.page.locator(".user-list > div span").all_text_contents())
        self.find_button("Close").click()
        expect(self.page.locator(".drawer")).to_have_count(0)
        return user_ids

    def download_file(self, start_download: Callable[[], None]) -> Path:
        """Watches the directory, because Playwright reports no download of Firefox."""

        def list_new_files() -> list[Path]:
            # A call of the page lets Playwright run the handlers of intercepted requests.
            self.page.title()
            paths = set(DOWNLOAD_DIRECTORY.iterdir()) - old_paths
            is_running = any(path.suffix in [".part", ".crdownload"] for path in paths)
            return [] if is_running else [path for path in paths if path.stat().st_size > 0]

        old_paths = set(DOWNLOAD_DIRECTORY.iterdir())
        start_download()
        wait_until(list_new_files)
        [path] = list_new_files()
        return path

    def download_csv(self, button: str = "CSV") -> list[list[str]]:
        with self.download_file(self.find_button(button).click).open(encoding="utf-8-sig", newline="") as file:
            return list(csv.reader(file))

    def download_records(self, button: str = "CSV") -> list[dict[str, str]]:
        header, *rows = self.download_csv(button)
        return [dict(zip(header, row, strict=True)) for row in rows]

    def commit_events(self, dataset: str, properties: dict[str, str], events: list[dict[str, Any]]) -> None:
        """Creates the dataset if needed, and returns once the events are visible."""
        url, request = f"{self.url}/v1/datasets/{dataset}", self.page.request
        wait_until(lambda: request.put(url, data={"properties": properties}).ok)
        body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
        commit = request.post(f"{url}/events", data=body, headers=headers).json()
        assert request.post(f"{url}/query", data={"type": "count", "min_snapshot": commit["sequence"]}).ok
