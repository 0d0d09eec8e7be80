"""A sample's selector that no row can have gets 200 and no users, and empties an audience.

Promise: "a value of the wrong type, or an unsupported combination of options is a 400 error" (docs/queries.md).

Steps, without a fault: count by the integer property `campaign_id` and by day. Save audiences of the cell `/users` with
the selectors `{"group": ["7"]}` (text for an integer), `{"group": [7, "x"]}` (too many values) and `{"cohort": ...}` (a
field of retention). With --control the selector is `{"group": [7]}`.

Got: 200 with `row_count` 0 and no warning. A condition with the same text value gets 400.
Expected: 400, or the user of that cell.

Cause: `RowSelector::resolve` (crates/model/src/query/lookup.rs) does not compare the selector with the query's
breakdown, interval or type, and `RowKey::selects_row` then matches no row.
"""

from harness import IS_CONTROL, Cluster, check, run_case

SELECTORS = [{"group": [7]}] if IS_CONTROL else [{"group": ["7"]}, {"group": [7, "x"]}, {"cohort": "2026-11-01"}]


def case():
    with Cluster() as cluster:
        events = "user_id,timestamp,event_type,campaign_id\nana,2026-11-01T10:00:00Z,click,7\n"
        assert cluster.run_command("load", "ads", cluster.write_file("events.csv", events)).returncode == 0
        errors = []
        for selector in SELECTORS:
            query = {
                "type": "count",
                "breakdown": ["campaign_id"],
                "interval": "day",
                "sample": {"rows": [selector], "cell": "/users"},
            }
            status, reply = cluster.request("PUT", "/v1/datasets/ads/audiences/clickers", query)
            assert status == 200 or (status == 400 and not IS_CONTROL), reply
            if status == 200 and reply["row_count"] != 1:
                errors.append(f"{selector} saved {reply['row_count']} users with status 200")
        check(not errors, "; ".join(errors))


run_case(case)
