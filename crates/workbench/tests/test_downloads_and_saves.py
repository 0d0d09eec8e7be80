"""Downloads, saves and errors match the query on screen. The `control` of each test leaves its trigger out."""

import json
import socket
import subprocess
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Page, Route, expect

from events import START, create_event
from harness import BINARY, READS_REQUEST_BODIES, Workbench, run_command, wait_until

CLICK, PURCHASE = {"event": "click"}, {"event": "purchase"}
WITH_CONTROL = pytest.mark.parametrize("is_control", [False, True], ids=["trigger", "control"])


def read_report(workbench: Workbench, dataset: str) -> dict[str, Any]:
    [report] = workbench.page.request.get(f"{workbench.url}/v1/datasets/{dataset}/reports").json()["reports"]
    return report["query"]


@WITH_CONTROL
def test_a_download_marks_abandoned_data(page: Page, tmp_path: Path, is_control: bool) -> None:
    """After `abandon-data` the page warns, but its CSV reads `is_complete` true.

    Cause: `Report.buildCsv` (analyses/report.js) ignores the loss warning. A flat result has
    `has_lost_events`.
    """
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    workbench, data_directory, user_count = Workbench(page, f"http://{address}"), tmp_path / "data", 1000
    command = [BINARY, "node", "--data-dir", data_directory, "--listen", address, "--flush-interval", "1s"]
    process = subprocess.Popen(command)
    try:
        run_command("cluster", "init", "--url", address, "--retry-timeout=60s")
        events = [create_event(f"u{index}", "click", START) for index in range(user_count)]
        events.append(create_event("u0", "purchase", START.replace(day=9)))
        (tmp_path / "events.ndjson").write_text("\n".join(map(json.dumps, events)))
        run_command("load", "ads", tmp_path / "events.ndjson", "--url", address)
        if not is_control:
            wait_until(lambda: not any((data_directory / "slices").iterdir()))
            process.kill()
            process.wait()
            run_path = min(data_directory.glob("replicas/*/*.run"))
            run_path.write_bytes(run_path.read_bytes()[:100])
            process = subprocess.Popen(command)
            abandon_command = [BINARY, "cluster", "abandon-data", "--accept-data-loss", "--url", address]
            query_command = [BINARY, "query", "ads", '{"type": "count"}', "--url", address, "--retry-timeout=1s"]
            wait_until(lambda: subprocess.call(abandon_command) == 0 and subprocess.call(query_command) == 0)
        workbench.open_query({"type": "count", "events": CLICK, "to": "2025-06-02"})
        expect(page.locator(".results .warning")).to_have_count(0 if is_control else 1)
        [record] = workbench.download_records()
        assert int(record["users"]) == user_count or "has_lost_events" in record, record
    finally:
        process.kill()
        process.wait()


@WITH_CONTROL
def test_a_download_has_distinct_column_names(workbench: Workbench, is_control: bool) -> None:
    """A breakdown by the device's `model` gives `model,model,...`, and a reader by name loses the group.

    Cause: `Report.buildCsv` (analyses/report.js) lacks the prefix `group_` of flat results and of Python's frames.
    """
    name = "device" if is_control else "model"
    events = [create_event("a", "click", START, **{name: "Pixel"}), create_event("a", "purchase", START)]
    workbench.commit_events(f"by_{name}", {name: "string"}, events)
    query = {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "breakdown": [name]}
    workbench.open_query(query, f"by_{name}")
    header = workbench.download_csv()[0]
    assert len(set(header)) == len(header), header


@WITH_CONTROL
@READS_REQUEST_BODIES
def test_replace_after_a_lost_reply_stores_the_query(workbench: Workbench, is_control: bool) -> None:
    """After a lost reply and a change by somebody else, a new Replace says "Query saved" and stores nothing.

    Cause: `chooseIdempotencyKey` (lib/api.js) keeps the key of an unconfirmed write after its dialog has closed.
    """
    page, dataset, query = workbench.page, f"lost_reply_{is_control}", {"type": "count", "events": CLICK}
    report_url = f"{workbench.url}/v1/datasets/{dataset}/reports/weekly"

    def drop_reply(route: Route) -> None:
        route.fetch()
        route.abort()

    workbench.commit_events(dataset, {}, [create_event("a", "click", START)])
    assert page.request.put(report_url, data={"query": {"type": "count"}}).ok
    workbench.open_query(query, dataset)
    if not is_control:
        page.route(f"{report_url}*", drop_reply, times=1)
    workbench.find_button("Save").click()
    workbench.save_as("weekly")
    if not is_control:
        expect(page.locator(".prompt .error")).to_be_visible()
        page.keyboard.press("Escape")
    expect(page.locator(".prompt, .toast")).to_have_count(0)
    assert page.request.put(report_url, data={"query": {"type": "count", "events": PURCHASE}}).ok
    workbench.find_button("Save").click()
    page.get_by_label("Name", exact=True).fill("weekly")
    workbench.find_button("Replace").click()
    expect(page.get_by_text("Query saved")).to_be_visible()
    assert read_report(workbench, dataset) == query


@WITH_CONTROL
def test_save_stores_the_query_on_screen(workbench: Workbench, is_control: bool) -> None:
    """While a slow node lists the reports, the builder stays editable. The dialog then saves the earlier query.

    Cause: `#save` (pages/analysis.js) reads the query before `openSaveDialog` (pages/saved.js) awaits the list.
    """
    page, dataset = workbench.page, f"slow_list_{is_control}"
    workbench.commit_events(dataset, {}, [create_event("a", "click", START)])
    workbench.open_query({"type": "funnel", "steps": [CLICK, PURCHASE], "window": "7d"}, dataset)
    delayed_routes: list[Route] = []
    page.route("**/reports", lambda route: delayed_routes.append(route), times=1)
    if is_control:
        workbench.fill_field("Window", "14")
    workbench.find_button("Save").click()
    if not is_control and page.locator("dialog").count() == 0:
        workbench.fill_field("Window", "14")
    workbench.wait_for_result()
    wait_until(lambda: page.title() and delayed_routes)
    delayed_routes[0].continue_()
    workbench.save_as("weekly")
    expect(page.locator("h1")).to_have_text("weekly")
    assert read_report(workbench, dataset) == workbench.read_query()


@WITH_CONTROL
def test_a_null_time_zone_is_utc(workbench: Workbench, is_control: bool) -> None:
    """The server takes `"timezone": null` as the default, but the page shows an error instead of the result.

    Cause: the default parameter of `getLocalTime` (lib/dates.js) applies only to undefined.
    """
    query = {"type": "count", "interval": "day", "timezone": "UTC" if is_control else None}
    assert workbench.page.request.post(f"{workbench.url}/v1/datasets/ads/query", data=json.dumps(query)).ok
    workbench.open_page("count", query=json.dumps(query))
    expect(workbench.page.locator(".results table, .results .error")).to_be_visible()
    assert workbench.page.get_by_role("alert").all_inner_texts() == []


@WITH_CONTROL
def test_an_invalid_unit_after_now_marks_its_field(workbench: Workbench, is_control: bool) -> None:
    """`now-1w` gives only "Invalid time value", and marks no control. The server's error names the field and the units.

    Cause: `resolveBound` (lib/dates.js) throws in `fetchResult` before the query is sent.
    """
    workbench.open_query({"type": "count", "user_filters": [{}]})
    workbench.fill_field("Since", "today-1y" if is_control else "now-1w")
    expect(workbench.page.get_by_role("alert")).to_be_visible()
    assert workbench.page.locator(".invalid").count() == 1, workbench.page.get_by_role("alert").inner_text()
