"""The Cluster page during faults, and after them."""

import json
import os
import signal
import subprocess
from pathlib import Path

from playwright.sync_api import Page, expect

from harness import BINARY, Workbench, find_free_ports, run_command, spawn_node, start_node, wait_until


def test_a_frozen_node_is_not_shown_as_up_and_empty(page: Page, tmp_path: Path) -> None:
    with start_node(tmp_path / "0") as address, spawn_node(tmp_path / "1", "--join", address):
        url, frozen_address = f"http://{address}", f"127.0.0.1:{find_free_ports(1)[0]}"
        arguments = ["--threads", "2", "--data-dir", tmp_path / "2", "--listen", frozen_address, "--join", address]
        with subprocess.Popen([BINARY, "node", *arguments], env={**os.environ, "USERSEQ_LOG": "warn"}) as process:
            try:
                wait_until(lambda: count_voters(address) == 3)
                process.send_signal(signal.SIGSTOP)
                status = page.request.get(f"{url}/v1/cluster").json()
            finally:
                process.kill()
        [node] = [node for node in status["nodes"] if node["url"].endswith(frozen_address)]
        assert node["is_unresponsive"]
        # The cluster soon counts the node as down, so the page gets the status from before that.
        node["state"] = "up"
        page.route("**/v1/cluster", lambda route: route.fulfill(json=status))
        Workbench(page, url).open_page("cluster")
        cells = page.locator("tbody tr", has_text=frozen_address).locator("td")
        expect(cells).to_contain_text(["not answering", "\N{EN DASH}", "\N{EN DASH}"])


def count_voters(address: str) -> int:
    return sum(node["voter"] for node in json.loads(run_command("status", "--format=json", "--url", address))["nodes"])


def test_the_page_follows_partitions_that_fail_and_recover(workbench: Workbench) -> None:
    page, error = workbench.page, {"error": {"code": "partition_unavailable", "message": "no replica"}}
    status = page.request.get(f"{workbench.url}/v1/cluster").json()
    page.route("**/v1/cluster", lambda route: route.fulfill(json={**status, "unavailable_partitions": 1}))
    page.route("**/query", lambda route: route.fulfill(status=503, json=error))
    workbench.open_page("cluster")
    writes = page.locator(".tile", has_text="Writes").locator("strong")
    expect(writes).to_have_text("Loads refused")
    expect(page.get_by_role("alert")).to_contain_text("no replica")
    page.unroute_all()
    expect(writes).to_have_text("Accepted")
    expect(page.get_by_role("link", name="bot")).to_be_visible()


def test_voters_that_do_not_answer_are_no_quorum(workbench: Workbench) -> None:
    """This is the status in the seconds before the cluster counts two frozen voters as down."""
    status = workbench.page.request.get(f"{workbench.url}/v1/cluster").json()
    status["nodes"] += [{**status["nodes"][0], "is_unresponsive": True}] * 2
    workbench.page.route("**/v1/cluster", lambda route: route.fulfill(json=status))
    workbench.open_page("cluster")
    expect(workbench.page.locator(".tile", has_text="Writes")).to_contain_text("No quorum1 of 3 voters up")
