"""A small dataset whose answers are known, with markup and formulas wherever it has text."""

from datetime import UTC, datetime, timedelta
from typing import Any

MARKUP = "<img src=x onerror=\"document.title='injected'\">"
MARKUP_PROPERTY = "<b>note</b>"
FORMULA = '=HYPERLINK("x","y"),\n1'
LARGE_INTEGER = 2**53 + 1
BOT_EVENT_COUNT = 250
PROPERTIES = {"campaign": "string", "revenue": "decimal", "account": "integer", MARKUP_PROPERTY: "string"}
START = datetime(2025, 6, 1, 9, tzinfo=UTC)


def create_event(user_id: str, event_type: str, time: datetime, **properties: Any) -> dict[str, Any]:
    return {"user_id": user_id, "event_type": event_type, "timestamp": time.isoformat(), **properties}


def create_events() -> list[dict[str, Any]]:
    """Users u0 to u19 have an impression, the first 12 of them click, and the first 4 buy on the next day."""
    events = []
    for index in range(20):
        user_id, campaign = f"u{index}", ["spring", "summer"][index % 2]
        events.append(create_event(user_id, "impression", START, campaign=campaign, account=LARGE_INTEGER - index % 2))
        if index < 12:
            events.append(create_event(user_id, "click", START + timedelta(minutes=5), campaign=campaign))
        if index < 4:
            events.append(create_event(user_id, "purchase", START + timedelta(days=1), revenue=10.25))
        if 4 <= index < 12:
            events.append(create_event(user_id, f"rare{index}", START + timedelta(hours=1)))
    events += [create_event("bot", "ping", START + timedelta(seconds=index)) for index in range(BOT_EVENT_COUNT)]
    for minutes, campaign in enumerate([MARKUP, FORMULA]):
        properties = {"campaign": campaign, MARKUP_PROPERTY: MARKUP}
        events.append(create_event(MARKUP, MARKUP, START + timedelta(minutes=minutes), **properties))
    return events
