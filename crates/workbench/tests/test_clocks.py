"""Relative times on a node whose wall clock is wrong. It needs libfaketime (Debian package `faketime`)."""

import glob
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from playwright.sync_api import Page

from events import create_event
from harness import BINARY, TIMEOUT_SECONDS, Workbench, run_command, wait_until

LIBRARY_PATHS = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


@contextmanager
def start_cluster(directory: Path, offset_seconds: int) -> Iterator[str]:
    """Yields the URL of the last of three nodes, whose wall clock is `offset_seconds` ahead."""
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    clock = {
        "LD_PRELOAD": LIBRARY_PATHS[0],
        "FAKETIME": f"{offset_seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    with ExitStack() as stack:
        for index, address in enumerate(addresses):
            options = ["--data-dir", directory / f"node-{index}", "--listen", address, "--join", ",".join(addresses)]
            environment = {**os.environ, "USERSEQ_LOG": "error", **(clock if index == 2 else {})}
            process = stack.enter_context(
                subprocess.Popen([BINARY, "node", "--threads", "1", *options], env=environment)
            )
            stack.callback(process.kill)
        run_command("cluster", "init", "--nodes", "3", "--url", addresses[0], f"--retry-timeout={TIMEOUT_SECONDS}s")
        yield f"http://{addresses[2]}"


@pytest.mark.skipif(not LIBRARY_PATHS, reason="libfaketime is not installed")
@pytest.mark.parametrize("offset_seconds", [-86_400, 86_400])
def test_a_range_relative_to_now_ignores_one_wrong_clock(page: Page, tmp_path: Path, offset_seconds: int) -> None:
    with start_cluster(tmp_path, offset_seconds) as url:
        workbench, event_time = Workbench(page, url), datetime.now(UTC) - timedelta(minutes=10)
        workbench.commit_events("ads", {}, [create_event(f"u{index}", "click", event_time) for index in range(5)])
        query = {"type": "count", "from": "now-1h"}
        wait_until(
            lambda: page.request.post(f"{url}/v1/datasets/ads/query", data=query).json()["rows"][0]["events"] == 5
        )
        workbench.open_query(query)
        assert page.locator(".tile strong").first.inner_text() == "5"
