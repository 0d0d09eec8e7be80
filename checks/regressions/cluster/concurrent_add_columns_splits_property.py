"""Two producers that add one column at the same time, in two spellings, create two properties for good.

Steps: two producers each send a live batch with `?add_columns=true` at the same time. One spells the new column `ad_group`
and the other `adGroup`; docs/loading.md says that these are one name. Count the events with `ad_group` = "shoes". Then load
both events from one CSV file, as the nightly load does. The control sends the two batches one after the other.

Got: the dataset has both `ad_group` and `adGroup`. The filter finds 1 of the 2 events, and so it will for all later batches
of the second producer. The load stores that producer's event a second time, so the dataset has 3 events.
Expected: one property, 2 matching events, and 2 events after the load.

Cause: `add_new_columns` (crates/server/src/http/events.rs) matches the normalised names against its own copy of the schema,
and `PutDataset` (crates/catalog/src/state/datasets.rs) compares only the exact names.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

ATTEMPT_COUNT = 5


def check_dataset(cluster, dataset_name):
    path = f"/v1/datasets/{dataset_name}"

    def send_batch(index, user_id, column_name):
        body = f"user_id,timestamp,event_type,{column_name}\n{user_id},2026-11-02T10:00:00Z,click,shoes\n"
        status, reply = cluster.request(
            "POST", f"{path}/events?add_columns=true", body, {"Content-Type": "text/csv"}, index
        )
        assert status == 200, reply
        return reply["sequence"]

    def count_events(matcher, sequence):
        status, answer = cluster.query(dataset_name, {"type": "count", "events": matcher, "min_snapshot": sequence})
        assert status == 200, answer
        return answer["rows"][0]["events"]

    assert cluster.request("PUT", path, {})[0] == 200
    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        sequence = max(executor.map(send_batch, [0, 1], ["ana", "ben"], ["ad_group", "adGroup"]))
    names = sorted(cluster.request("GET", path)[1]["properties"])
    match_count = count_events({"where": [{"property": names[-1], "op": "eq", "value": "shoes"}]}, sequence)
    rows = "".join(f"{user_id},2026-11-02T10:00:00Z,click,shoes\n" for user_id in ["ana", "ben"])
    result = cluster.run_command(
        "load", dataset_name, cluster.write_file("day.csv", "user_id,timestamp,event_type,ad_group\n" + rows)
    )
    assert result.returncode == 0, result.stderr
    event_count = count_events({}, json.loads(result.stdout)["sequence"])
    check(
        (match_count, event_count) == (2, 2),
        f"the properties are {names}; the filter matched {match_count} of 2 events, and the load left {event_count} events",
    )


def case():
    with Cluster() as cluster:
        for attempt in range(ATTEMPT_COUNT):
            check_dataset(cluster, f"ads{attempt}")


run_case(case)
