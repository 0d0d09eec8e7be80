"""The first row of an NDJSON file decides whether `eventId` in its other rows is the id, so a purchase counts twice.

Steps: one producer writes `event_id` and another `eventId`; no row has both. Load a file into a new dataset, with a row of the
first producer and then a purchase of the second that was delivered twice. Then send a live batch with another such purchase.
Got: the dataset gets a property `eventId`. Both purchases count twice, since `eventId` is no id in any later write either.
Expected: each counts once, as with the rows in the other order; or an error. docs/loading.md: "A name such as `eventId` is the
id, unless the dataset has such a property."
Cause: `ColumnNames::new` (crates/formats/src/names.rs) takes `exact_columns` from the keys of the first row, and applies them to
rows that lack those keys.
Control: the row with `event_id` is the last.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def format_event(user_id, event_type, **fields):
    return json.dumps({"user_id": user_id, "timestamp": "2026-11-01", "event_type": event_type, **fields}) + "\n"


def case():
    with Cluster(1) as cluster:
        click, purchases = format_event("ana", "click", event_id="a"), format_event("ben", "buy", eventId="b") * 2
        path = cluster.write_file("events.ndjson", purchases + click if IS_CONTROL else click + purchases)
        result = cluster.run_command("load", "ads", path)
        if result.returncode != 0:
            assert "eventId" in result.stderr, result.stderr
            return
        body, headers = format_event("cho", "buy", eventId="c") * 2, {"Content-Type": "application/x-ndjson"}
        status, commit = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
        assert status == 200, commit
        query = {"type": "count", "events": {"event": "buy"}, "min_snapshot": commit["sequence"]}
        event_count = cluster.query("ads", query)[1]["rows"][0]["events"]
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(event_count == 2, f"2 purchases count as {event_count}; the properties are {properties}")


run_case(case)
