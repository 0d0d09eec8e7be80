"""A sample's `period` of the wrong kind, or a `model` that the query lacks, silently selects nobody.

Steps: commit a click and a purchase. Save audiences from samples whose selector has an instant for a daily period, a local time
for an hourly one, the hour's instant in another offset, and a model that is not in `models`. With --control, each selector is
spelled as in the result's row.

Got: 200 with `row_count` 0 for each, which replaces any audience of that name.
Expected: the user, or 400: "A field or a type that no row can have is an error" (docs/user-lookups.md).

Cause: `check_selector_fields` (crates/model/src/query/lookup.rs:153) checks only that the rows have the field. `Period::parse`
(crates/model/src/period.rs:39) reads a local time as its date, and `Period` compares the offset as well as the instant.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
HOURLY_COUNT = {"type": "count", "interval": "hour", "timezone": "Europe/Berlin"}
ATTRIBUTION = {"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "click"}]}
# The query, the cell, the selector's field, its value in the result's row, and the value under test.
CASES = [
    ({"type": "count", "interval": "day"}, "/users", "period", "2025-06-16", "2025-06-16T00:00:00Z"),
    (HOURLY_COUNT, "/users", "period", "2025-06-16T14:00:00+02:00", "2025-06-16T14:00:00"),
    (HOURLY_COUNT, "/users", "period", "2025-06-16T14:00:00+02:00", "2025-06-16T12:00:00Z"),
    (ATTRIBUTION, "/conversions", "model", "last_touch", "linear"),
]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        body = "user_id,timestamp,event_type\nana,2025-06-16T12:10:00Z,click\nana,2025-06-16T12:20:00Z,purchase\n"
        sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        empty_selectors = []
        for query, cell, field, row_value, other_value in CASES:
            selector = {field: row_value if IS_CONTROL else other_value}
            request = {**query, "min_snapshot": sequence, "sample": {"rows": [selector], "cell": cell}}
            status, reply = cluster.request("PUT", f"{PATH}/audiences/buyers", request)
            assert status == 200 or (status == 400 and not IS_CONTROL), reply
            if reply.get("row_count") == 0:
                empty_selectors.append(selector)
        check(not empty_selectors, f"an empty audience was saved for {empty_selectors}")


run_case(case)
