"""The timeline of a sampled user marks the touch that has the credit, or the return."""

from datetime import timedelta
from typing import Any

import pytest
from playwright.sync_api import Locator, expect

from events import START, create_event
from harness import Workbench

CLICK, PURCHASE = {"event": "click"}, {"event": "purchase"}
ATTRIBUTION = {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "breakdown": ["campaign"]}
RETENTION = {"type": "retention", "start": CLICK, "return": CLICK, "periods": 3}
# The hours after START, the type and the campaign of the events of one user.
JOURNEY = [
    (-1, "purchase", None),
    (0, "click", "early"),
    (1, "click", "it's"),
    (2, "click", "early"),
    (3, "purchase", None),
    (20, "click", None),
    (25, "click", "it's"),
    (26, "purchase", None),
    (70, "click", "late"),
]


@pytest.fixture
def journey_dataset(workbench: Workbench) -> str:
    """The property `hour` tells the events apart. 300 pings push the later ones off the first page."""
    events = [
        create_event("a", event_type, START + timedelta(hours=hour), event_id="1", campaign=campaign, hour=hour)
        for hour, event_type, campaign in JOURNEY
    ]
    events += [
        create_event("a", "ping", START + timedelta(hours=4, seconds=index), event_id="1") for index in range(300)
    ]
    workbench.commit_events("journey", {"campaign": "string", "hour": "integer"}, events)
    return "journey"


def expect_marked_hour(workbench: Workbench, number: Locator, expected_hour: int) -> None:
    number.click()
    marked_event = workbench.page.locator(".events [aria-current]")
    expect(marked_event.locator(".properties span").last).to_have_text(f"hour{expected_hour}")
    expect(marked_event).to_be_in_viewport()


@pytest.mark.parametrize(
    ("model", "campaign", "options", "expected_hour"),
    [
        ("first_touch", "early", {}, 0),
        ("last_touch", "early", {}, 2),
        ("last_touch", "it's", {}, 25),
        ("linear", "it's", {}, 1),
        ("shapley", "(not set)", {}, 20),
        ("linear", "it's", {"reset_on_conversion": True, "from": "2025-06-02"}, 25),
    ],
)
def test_an_attribution_marks_the_credited_touch(
    workbench: Workbench, journey_dataset: str, model: str, campaign: str, options: dict[str, Any], expected_hour: int
) -> None:
    workbench.open_query({**ATTRIBUTION, "models": [model], **options}, journey_dataset)
    number = workbench.page.locator("tbody tr", has_text=campaign).get_by_role("button")
    expect_marked_hour(workbench, number, expected_hour)


def test_an_attribution_marks_the_conversion_without_a_touch(workbench: Workbench, journey_dataset: str) -> None:
    workbench.open_query(
        {**ATTRIBUTION, "touches": [{**CLICK, "lookback": "30m"}], "from": "2025-06-01T09:00:00Z"}, journey_dataset
    )
    expect_marked_hour(workbench, workbench.page.locator(".tile", has_text="Without a touch").get_by_role("button"), 3)


def test_a_computed_group_opens_an_unmarked_timeline(workbench: Workbench, journey_dataset: str) -> None:
    computed = [{"name": "initial", "property": "campaign", "extract": "^."}]
    workbench.open_query({**ATTRIBUTION, "computed": computed, "breakdown": ["initial"]}, journey_dataset)
    workbench.page.locator("tbody").get_by_role("button").first.click()
    expect(workbench.page.locator(".drawer .events")).to_be_visible()
    expect(workbench.page.locator(".events [aria-current]")).to_have_count(0)


@pytest.mark.parametrize(
    ("options", "period", "expected_hour"),
    [
        ({}, 0, 1),
        ({}, 1, 20),
        ({"timezone": "America/Los_Angeles"}, 1, 25),
        ({"rolling": True}, 1, 25),
        ({"mode": "on_or_after"}, 2, 70),
    ],
)
def test_retention_marks_the_return(
    workbench: Workbench, journey_dataset: str, options: dict[str, Any], period: int, expected_hour: int
) -> None:
    workbench.open_query({**RETENTION, **options}, journey_dataset)
    number = workbench.page.locator(f"tbody td:nth-child({period + 3})").get_by_role("button")
    expect_marked_hour(workbench, number, expected_hour)


def test_a_breakdown_of_conversions_has_its_column_and_its_control(workbench: Workbench, journey_dataset: str) -> None:
    workbench.open_query({**ATTRIBUTION, "conversion_breakdown": ["hour"]}, journey_dataset)
    records = workbench.download_records()
    assert sorted((row["campaign"], row["conversion_hour"], row["conversions"]) for row in records) == [
        ("", "", "1"),
        ("early", "3", "1"),
        ("it's", "26", "1"),
    ]
    expect(workbench.find_button("conversion_hour")).to_be_visible()
    expect_marked_hour(workbench, workbench.page.locator("tbody tr", has_text="it's").get_by_role("button"), 25)
    workbench.find_button("Close").click()
    workbench.find_button("Remove hour").click()
    expect(workbench.find_button("conversion_hour")).to_have_count(0)
    assert "conversion_breakdown" not in workbench.read_query()
