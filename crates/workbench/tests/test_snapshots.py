"""A result, its users, their timelines and an audience read one snapshot, or the page says that they do not."""

import json
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Route, expect

from events import START, create_event
from harness import READS_REQUEST_BODIES, Workbench, run_command

CLICK, PURCHASE = {"event": "click"}, {"event": "purchase"}


def expire_snapshots(workbench: Workbench, dataset: str) -> None:
    """From now on, answers like a node that keeps no snapshot older than the current one."""
    url = f"{workbench.url}/v1/datasets/{dataset}"
    oldest_snapshot = workbench.page.request.post(f"{url}/query", data={"type": "count"}).json()["snapshot"]

    def refuse_expired(route: Route) -> None:
        if (route.request.post_data_json or {}).get("snapshot", oldest_snapshot) < oldest_snapshot:
            route.fulfill(status=410, json={"error": {"code": "snapshot_expired", "message": "expired"}})
        else:
            route.continue_()

    workbench.page.route(f"{url}/**", refuse_expired)


def read_timeline(workbench: Workbench) -> list[str]:
    events = workbench.page.locator(".timeline-page:not([aria-busy]) .events strong")
    expect(events.first).to_be_visible()
    return events.all_text_contents()


@pytest.mark.parametrize("seconds_apart", [0, 1])
@pytest.mark.parametrize("button", ["Later", "Earlier"])
@READS_REQUEST_BODIES
def test_paging_past_the_lifetime_of_a_snapshot_shows_each_event_once(
    workbench: Workbench, button: str, seconds_apart: int
) -> None:
    dataset, names = f"paging{button}{seconds_apart}", [f"e{index:03}" for index in range(250)]
    events = [
        create_event("a", name, START + timedelta(seconds=index * seconds_apart)) for index, name in enumerate(names)
    ]
    workbench.commit_events(dataset, {}, events)
    workbench.open_page("users", dataset)
    if button == "Earlier":
        workbench.find_button("Last").click()
    pages = [read_timeline(workbench)]
    while workbench.find_button(button).is_enabled():
        if len(pages) < 3:
            workbench.commit_events(
                dataset, {}, [create_event("a", f"a{len(pages)}{index}", START) for index in range(5)]
            )
            expire_snapshots(workbench, dataset)
        workbench.find_button(button).click()
        pages.append(read_timeline(workbench))
    shown_names = [name for page in (pages if button == "Later" else reversed(pages)) for name in page]
    assert [name for name in shown_names if name.startswith("e")] == names
    assert len(set(shown_names)) == len(shown_names)
    expect(workbench.page.locator(".timeline .warning")).to_contain_text("has expired")


def test_paging_skips_nothing_after_the_events_on_screen_were_deleted(workbench: Workbench) -> None:
    names = [f"e{index:03}" for index in range(150)]
    events = [create_event("a", name, START + timedelta(days=index // 100)) for index, name in enumerate(names)]
    workbench.commit_events("deleted", {}, events)
    workbench.open_page("users", "deleted")
    assert read_timeline(workbench) == names[:100]
    url, request = f"{workbench.url}/v1/datasets/deleted", workbench.page.request
    commit = request.post(f"{url}/deletions", data={"to": "2025-06-02"}).json()
    assert request.post(f"{url}/query", data={"type": "count", "min_snapshot": commit["sequence"]}).ok
    expire_snapshots(workbench, "deleted")
    workbench.find_button("Later").click()
    assert read_timeline(workbench) == names[100:]


@READS_REQUEST_BODIES
def test_the_drawer_ignores_late_events_until_its_snapshot_expires(workbench: Workbench) -> None:
    page, buyers = workbench.page, ["a", "b", "c"]
    workbench.commit_events("late", {}, [create_event(user_id, "click", START) for user_id in buyers])
    workbench.open_query({"type": "funnel", "steps": [CLICK, PURCHASE]}, "late")
    workbench.commit_events("late", {}, [create_event(user_id, "purchase", START) for user_id in buyers[1:]])
    page.get_by_role("button", name="Dropped off before").press("Enter")
    for user_id in buyers:
        page.locator(".user-list").get_by_role("button", name=user_id, exact=True).click()
        assert read_timeline(workbench) == ["click"]
    workbench.find_button("Save as audience").click()
    workbench.save_as("before")
    expect(page.get_by_text(f"Saved {len(buyers)} users", exact=True)).to_be_visible()

    expire_snapshots(workbench, "late")
    workbench.find_button("Save as audience").click()
    workbench.save_as("after")
    expect(page.get_by_text("Saved 1 user from the newest data")).to_be_visible()
    page.locator(".user-list").get_by_role("button", name="b", exact=True).click()
    assert read_timeline(workbench) == ["click", "purchase"]
    expect(page.locator(".timeline .warning")).to_contain_text("has expired")


def test_a_timeline_highlights_the_event_behind_the_number_or_none(workbench: Workbench) -> None:
    page, events = workbench.page, []
    for day, campaign in enumerate(["early", "late"]):
        events.append(create_event("a", "click", START + timedelta(day), campaign=campaign))
        events.append(create_event("a", "purchase", START + timedelta(day, hours=1)))
    workbench.commit_events("focus", {"campaign": "string"}, events)
    grouped = {"breakdown": ["campaign"]}
    cases: list[tuple[dict[str, Any], list[str]]] = [
        ({"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], **grouped}, ["campaignlate"]),
        ({"type": "count", "events": CLICK, **grouped}, ["campaignlate"]),
        ({"type": "funnel", "steps": [CLICK, PURCHASE], **grouped}, ["campaignlate"]),
        (
            {"type": "retention", "start": CLICK, "return": {}, "interval": "month", "from": "2025-06-02"},
            ["campaignlate"],
        ),
    ]
    # A relative range that also starts between the two clicks.
    start_seconds = int((datetime.now(UTC) - START - timedelta(hours=12)).total_seconds())
    cases.append(({**cases[-1][0], "from": f"now-{start_seconds}s"}, ["campaignlate"]))
    for query, expected in cases:
        workbench.open_query(query, "focus")
        page.locator("tbody tr").last.get_by_role("button").first.click()
        assert len(read_timeline(workbench)) == len(events)
        assert page.locator(".events [aria-current] .properties").all_text_contents() == expected, query


def test_a_timeline_opens_at_a_tied_event_and_earlier_repeats_nothing(workbench: Workbench) -> None:
    names = [f"e{index:03}" for index in range(160)]
    workbench.commit_events("tied", {}, [create_event("a", name, START) for name in names])
    workbench.open_query({"type": "count", "events": {"event": names[150]}}, "tied")
    workbench.find_button("1").first.click()
    shown_names = read_timeline(workbench)
    expect(workbench.page.locator(".events [aria-current] strong")).to_have_text(names[150])
    for _ in range(2):
        workbench.find_button("Earlier").click()
        shown_names = read_timeline(workbench) + shown_names
    assert shown_names == names


def test_searching_for_the_open_user_reads_the_newest_snapshot(workbench: Workbench) -> None:
    workbench.commit_events("search", {}, [create_event("a", "click", START)])
    workbench.open_page("users", "search", user="a")
    assert read_timeline(workbench) == ["click"]
    workbench.commit_events("search", {}, [create_event("a", "purchase", START)])
    workbench.page.get_by_label("User id").fill("a")
    workbench.page.keyboard.press("Enter")
    expect(workbench.page.locator(".events strong")).to_have_text(["click", "purchase"])


def test_the_total_of_a_range_relative_to_now_equals_its_only_group(workbench: Workbench) -> None:
    events = [
        create_event(f"u{index}", "click", START + timedelta(microseconds=200 * index)) for index in range(50_000)
    ]
    workbench.commit_events("dense", {}, events)
    for _ in range(3):
        # The range starts within the 10 s that the events cover.
        age_seconds = int((datetime.now(UTC) - START).total_seconds())
        workbench.open_query({"type": "count", "from": f"now-{age_seconds}s", "breakdown": ["event_type"]}, "dense")
        total = workbench.page.locator(".tile strong").first.inner_text()
        assert total == workbench.page.locator("tbody td:nth-child(2)").inner_text().strip()


@pytest.mark.parametrize(
    "query",
    [
        {"type": "count", "events": {"any": [CLICK] * 32}},
        {"type": "count", "events": {"any": [{"any": [{"any": [{"any": [CLICK]}]}]}]}},
        {"type": "funnel", "order": "any", "steps": [{"any": [CLICK] * 4}] * 7},
    ],
)
def test_a_timeline_opens_for_a_query_with_many_alternatives(workbench: Workbench, query: dict[str, Any]) -> None:
    workbench.open_query(query)
    workbench.page.locator(".tile button").first.click()
    expect(workbench.page.locator(".drawer .events, .drawer .error")).to_be_visible()
    assert workbench.page.get_by_role("alert").all_inner_texts() == []
    expect(workbench.page.locator(".events [aria-current] strong")).to_have_text("click")


def test_a_timeline_of_a_funnel_in_any_order_highlights_the_earliest_step(workbench: Workbench) -> None:
    workbench.commit_events("unordered", {}, [create_event("a", name, START) for name in ["purchase", "click"]])
    workbench.open_query({"type": "funnel", "order": "any", "steps": [PURCHASE, CLICK]}, "unordered")
    workbench.page.locator(".tile button").first.click()
    expect(workbench.page.locator(".events [aria-current] strong")).to_have_text("click")


def test_an_audience_is_saved_after_an_unrelated_user_was_erased(workbench: Workbench, dataset: str) -> None:
    page, url = workbench.page, f"{workbench.url}/v1/datasets/{dataset}"
    workbench.open_query({"type": "count", "events": PURCHASE}, dataset)
    commit = page.request.post(f"{url}/deletions", data={"user_ids": ["bot"]}).json()
    assert page.request.post(f"{url}/query", data={"type": "count", "min_snapshot": commit["sequence"]}).ok
    workbench.find_button("4").first.click()
    workbench.find_button("Save as audience").click()
    workbench.save_as("buyers")
    outcome = page.locator(".toast, .prompt .error")
    assert outcome.inner_text().startswith("Saved 4 users from the newest data")


@pytest.mark.parametrize("button", ["Later", "Earlier"])
def test_paging_shows_each_event_once_after_a_load_replaced_the_events(
    workbench: Workbench, button: str, tmp_path: Path
) -> None:
    dataset, names = f"replaced{button}", [f"e{index:03}" for index in range(150)]
    events = [
        create_event("a", name, START + timedelta(seconds=index // 30), event_id=name, campaign="live")
        for index, name in enumerate(names)
    ]
    workbench.commit_events(dataset, {"campaign": "string"}, events)
    workbench.open_page("users", dataset)
    if button == "Earlier":
        workbench.find_button("Last").click()
    pages = [read_timeline(workbench)]
    path = tmp_path / "nightly.ndjson"
    path.write_text("\n".join(json.dumps({**event, "campaign": "nightly"}) for event in events))
    run_command("load", dataset, path, "--url", workbench.url)
    expire_snapshots(workbench, dataset)
    workbench.find_button(button).click()
    pages.append(read_timeline(workbench))
    assert [name for page in sorted(pages) for name in page] == names


@READS_REQUEST_BODIES
def test_the_users_page_opens_each_timeline_in_the_newest_snapshot(workbench: Workbench) -> None:
    workbench.commit_events("newest", {}, [create_event(user_id, "click", START) for user_id in "ab"])
    workbench.open_page("users", "newest", user="a")
    assert read_timeline(workbench) == ["click"]
    workbench.commit_events("newest", {}, [create_event("b", "purchase", START)])
    expire_snapshots(workbench, "newest")
    workbench.page.locator(".user-list").get_by_title("b", exact=True).click()
    expect(workbench.page.locator(".events strong")).to_have_text(["click", "purchase"])
    expect(workbench.page.locator(".timeline .warning")).to_have_count(0)
