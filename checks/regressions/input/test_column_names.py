"""The property that a column fills."""

import json
from concurrent.futures import ThreadPoolExecutor

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server


def check_dataset(cluster, dataset_name):
    path = f"/v1/datasets/{dataset_name}"

    def send_batch(index, user_id, column_name):
        body = f"user_id,timestamp,event_type,event_id,{column_name}\n{user_id},2026-11-02T10:00:00Z,click,1,shoes\n"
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
    with ThreadPoolExecutor(2) as executor:
        sequence = max(executor.map(send_batch, [0, 1], ["ana", "ben"], ["ad_group", "adGroup"]))
    names = sorted(cluster.request("GET", path)[1]["properties"])
    match_count = count_events({"where": [{"property": names[-1], "op": "eq", "value": "shoes"}]}, sequence)
    rows = "".join(f"{user_id},2026-11-02T10:00:00Z,click,1,shoes\n" for user_id in ["ana", "ben"])
    result = cluster.run_command(
        "load", dataset_name, cluster.write_file("day.csv", "user_id,timestamp,event_type,event_id,ad_group\n" + rows)
    )
    assert result.returncode == 0, result.stderr
    event_count = count_events({}, json.loads(result.stdout)["sequence"])
    assert (match_count, event_count) == (2, 2), (
        f"the properties are {names}; the filter matched {match_count} of 2 events, and the load left {event_count} events"
    )


def test_two_spellings_that_are_added_concurrently_make_one_property():
    """Two spellings that are added concurrently make one property.

    Steps: two producers each send a live batch with `?add_columns=true` at the same time. One spells the new column
    `ad_group` and the other `adGroup`; docs/input-formats.md says that these are one name. Count the events with `ad_group` =
    "shoes". Then load both events from one CSV file, as the nightly load does.
    """
    attempt_count = 5
    with Cluster() as cluster:
        for attempt in range(attempt_count):
            check_dataset(cluster, f"ads{attempt}")


HEADER = ["User ID", "Timestamp", "Event Type", "Cost ($)"]
CSV_HEADERS = {"Content-Type": "text/csv"}


def stage_part(cluster, load_path, part):
    """Return whether the part, which has one row with a cost of 5, is finished."""
    body, part_path = ",".join(HEADER) + f"\nu{part},1790000000,click,5\n", f"{load_path}/parts/{part}"
    if cluster.request("PUT", f"{part_path}/attempts/1/slices/0", body, CSV_HEADERS)[0] != 200:
        return False
    return cluster.request("PUT", part_path, {"attempt": 1, "slice_count": 1, "event_count": 1})[0] == 200


def test_concurrent_batch_does_not_split_column_of_open_load(cluster):
    """A concurrent batch does not split the column of an open load.

    Steps: begin a load whose header has `User ID` and `Cost ($)`, which names the new property `cost`, and stage its
    first part. Send a live batch with `?add_columns=true` and the header `user_id,...,Cost ($)`. Stage the second part,
    and commit.
    """
    path = "/v1/datasets/ads"
    assert cluster.request("PUT", path, {})[0] == 200
    request = {"dataset": {"properties": {"Cost ($)": "integer"}}, "header": HEADER}
    load_path = f"{path}/loads/{cluster.request('POST', f'{path}/loads', request)[1]['load_id']}"
    assert stage_part(cluster, load_path, 0)
    body = "user_id,timestamp,event_type,Cost ($)\nana,1790000000,view,1\n"
    print("batch:", cluster.request("POST", f"{path}/events?add_columns=true", body, CSV_HEADERS))
    if not stage_part(cluster, load_path, 1):
        return
    status, commit = cluster.request("POST", f"{load_path}/commit")
    if status == 409:
        return
    query = {"type": "count", "events": {"event": "click"}, "sum": "cost", "min_snapshot": commit["sequence"]}
    row = cluster.query("ads", query)[1]["rows"][0]
    properties = cluster.request("GET", path)[1]["properties"]
    assert row["sum"] == 10, f"expected the sum 10 of the load's costs, got {row} with the properties {properties}"


def test_s3_load_makes_one_property_of_two_spellings():
    """An S3 load makes one property of two spellings.

    Steps: two CSV objects have the column `Campaign` and `campaign`, each with 100 clicks of the campaign c1. `userseq
    load ads s3://logs/ads/` creates the dataset. (`--add-columns` on an existing dataset behaves alike.)
    """
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        for day, column in [(1, "Campaign"), (2, "campaign")]:
            rows = "".join(f"user{index},2026-11-0{day}T10:00:00Z,click,c1\n" for index in range(100))
            key, content = f"ads/{day}.csv", f"user_id,timestamp,event_type,{column}\n{rows}".encode()
            server.objects[key] = content
            cluster.write_file(key, content)
        outcome = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        assert outcome.returncode == 0, outcome.stderr
        names = list(cluster.request("GET", "/v1/datasets/ads")[1]["properties"])
        rows = cluster.query("ads", {"type": "count", "breakdown": names[:1]})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        assert len(names) == 1 and event_counts == {"c1": 200}, (
            f"the properties are {names}, and a breakdown by {names[0]!r} gives {event_counts}; expected {{'c1': 200}}"
        )


def test_s3_load_refuses_option_whose_column_no_object_has():
    """Only the second object has `spend`, and none has `spent`."""
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for column in ["cost", "spend"]:
            content = f"user_id,timestamp,event_type,{column}\n{column},2026-11-01,buy,5\n"
            server.objects[f"ads/{column}.csv"] = content.encode()
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/", "--rename", "spent=cost")
        assert result.returncode == 1 and 'no column "spent"' in result.stderr, result.stderr
        cluster.run_checked_command("load", "ads", f"{BUCKET_URL}/ads/", "--rename", "spend=cost")
        assert cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"][0]["sum"] == 10
