"""The property that a column fills."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster
from support.property_values import has_diagnostic
from support.s3_server import BUCKET_URL, S3Server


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
    with ThreadPoolExecutor(2) as executor:
        sequence = max(executor.map(send_batch, [0, 1], ["ana", "ben"], ["ad_group", "adGroup"]))
    names = sorted(cluster.request("GET", path)[1]["properties"])
    match_count = count_events({"where": [{"property": names[-1], "op": "eq", "value": "shoes"}]}, sequence)
    rows = "".join(f"{user_id},2026-11-02T10:00:00Z,click,shoes\n" for user_id in ["ana", "ben"])
    result = cluster.run_command(
        "load", dataset_name, cluster.write_file("day.csv", "user_id,timestamp,event_type,ad_group\n" + rows)
    )
    assert result.returncode == 0, result.stderr
    event_count = count_events({}, json.loads(result.stdout)["sequence"])
    assert (match_count, event_count) == (2, 2), (
        f"the properties are {names}; the filter matched {match_count} of 2 events, and the load left {event_count} events"
    )


def test_two_spellings_that_are_added_concurrently_make_one_property():
    """Two spellings that are added concurrently make one property.

    Steps: two producers each send a live batch with `?add_columns=true` at the same time. One spells the new column
    `ad_group` and the other `adGroup`; docs/loading.md says that these are one name. Count the events with `ad_group` =
    "shoes". Then load both events from one CSV file, as the nightly load does.
    """
    attempt_count = 5
    with Cluster() as cluster:
        for attempt in range(attempt_count):
            check_dataset(cluster, f"ads{attempt}")


def test_batch_adds_no_snake_case_copy_of_property(cluster):
    """A batch adds no snake-case copy of a property.

    Steps: declare `Cost ($)`, and load a file with it and `User ID`. Post a batch with that header and the new column
    `Note`. Then load one file with `Cost (€)` and one with `Cost (£)`, with `--add-columns`.
    """
    header = "User ID" + ",timestamp,event_type"

    def send_file(command, content):
        result = cluster.run_command(command, "ads", cluster.write_file("day.csv", content), "--add-columns")
        assert result.returncode == 0, result.stderr

    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"Cost ($)": "integer"}})[0] == 200
    send_file("load", f"{header},Cost ($)\nana,2026-11-01,buy,5\n")
    body = f"{header},Cost ($),{'Note'}\nben,2026-11-02,buy,6,gift\n"
    reply = cluster.request("POST", "/v1/datasets/ads/events?add_columns=true", body, {"Content-Type": "text/csv"})
    assert reply[0] == 200, reply
    send_file("load", f"{header},Cost (€)\ncho,2026-11-03,buy,7\n")
    send_file("load", f"{header},Cost (£)\ndan,2026-11-04,buy,8\n")
    names = set(cluster.request("GET", "/v1/datasets/ads")[1]["properties"])
    expected = {"Cost ($)", "Cost (€)", "Cost (£)", "note"}
    assert names == expected, f"the properties are {sorted(names)}, expected {sorted(expected)}"


def test_batch_does_not_merge_two_currencies(cluster):
    """A batch does not merge two currencies.

    Steps: declare `cost`, and send an event without it. Send a batch with `User ID` and `Cost ($)`, and then one with
    `Cost (€)`.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200

    def ingest_row(columns, values):
        content = f"User ID,timestamp,event_type{columns}\nana,2026-11-01,buy{values}\n"
        return cluster.run_command("ingest", "ads", cluster.write_file("batch.csv", content))

    ingest_row("", "").check_returncode()
    ingest_row(",Cost ($)", ",5").check_returncode()
    result = ingest_row(",Cost (€)", ",6")
    assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
    assert result.returncode != 0, "both columns are stored in the property cost"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="`load` stores a column in the property of another column, if an export has created the dataset",
)
def test_column_does_not_join_another_property_of_export(cluster):
    """A column does not join another property of an export.

    Steps: load a file with `User ID` and `clicks`, and move the events to a new dataset by an export. Load `Clicks %`
    there.
    """

    def load_column(dataset, column):
        path = cluster.write_file("day.csv", f"User ID,timestamp,event_type,{column}\nana,2026-11-01,buy,5\n")
        return cluster.run_command("load", dataset, path)

    load_column("ads", "clicks").check_returncode()
    export_path = cluster.directory / "export.parquet"
    cluster.run_command("export", "ads", export_path).check_returncode()
    cluster.run_command("load", "moved", export_path).check_returncode()
    result = load_column("moved", "Clicks %")
    assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
    if result.returncode == 0:
        pytest.fail("both columns are stored in the property clicks")


def test_column_does_not_join_declared_property_of_another_name(cluster):
    """A column does not join a declared property of another name.

    Steps: load a file with `user_id` and `clicks`, then one with `User ID` and `Clicks %`, with `--add-columns`.
    """
    for index, columns in enumerate(["user_id,clicks", "User ID,Clicks %"]):
        path = cluster.write_file("day.csv", f"timestamp,event_type,{columns}\n2026-11-0{index + 1},buy,ana,5\n")
        result = cluster.run_command("load", "ads", path, "--add-columns")
        if index == 1 and "--rename" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
    properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
    assert len(properties) == 2, f"two columns are stored in the properties {properties}"


def test_punctuated_column_does_not_join_plain_property(cluster):
    """A punctuated column does not join a plain property.

    Steps: load a file with `User ID` and `Clicks`, then one with `User ID` and `Clicks %`, with `--add-columns`.
    """
    for index, column in enumerate(["Clicks", "Clicks %"]):
        path = cluster.write_file("day.csv", f"User ID,timestamp,event_type,{column}\nana,2026-11-01,buy,5\n")
        result = cluster.run_command("load", "ads", path, "--add-columns")
        if index == 1 and "--rename" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
    properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
    assert len(properties) == 2, f"two columns are stored in the properties {properties}"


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


def format_event(user_id, properties, user_column="user_id"):
    return (
        json.dumps({user_column: user_id, "timestamp": "2026-03-01T10:00:00Z", "event_type": "buy", **properties})
        + "\n"
    )


def list_property_names(cluster, dataset_name):
    return list(cluster.request("GET", f"/v1/datasets/{dataset_name}")[1]["properties"])


def test_distinct_columns_are_not_merged():
    """Distinct columns are not merged."""
    with Cluster() as cluster:
        user_column = "userId"
        rows = format_event("ana", {"Price ($)": 10}, user_column) + format_event(
            "ben", {"Price (¥)": 700}, user_column
        )
        results = {"symbols": cluster.run_command("load", "symbols", cluster.write_file("symbols.ndjson", rows))}

        flat_row, nested_row = format_event("ana", {"order_total": 10}), format_event("ben", {"order": {"total": 700}})
        first_path = cluster.write_file("first.ndjson", flat_row + "")
        cluster.run_checked_command("load", "nested", first_path)
        results["nested"] = cluster.run_command(
            "load", "nested", cluster.write_file("later.ndjson", nested_row), "--add-columns"
        )

        names = {
            name: list_property_names(cluster, name) for name, result in results.items() if not has_diagnostic(result)
        }
    merged_names = {dataset_name: value for dataset_name, value in names.items() if len(value) != 2}
    assert not merged_names, f"expected 2 properties in each dataset, got {merged_names}"


def test_failed_load_does_not_reserve_property_for_its_column(cluster):
    """A failed load does not reserve a property for its column.

    Steps: the dataset has the property `cost`. A file with `User ID` and `Cost (€)` fails on conflicting ids. Load one
    with `Cost ($)`.
    """
    header = "User ID,timestamp,event_type,event_id"
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200
    content = f"{header},Cost (€)\nana,2026-11-01,buy,1,5\nana,2026-11-01,buy,1,6\n"
    result = cluster.run_command("load", "ads", cluster.write_file("wrong.csv", content))
    assert result.returncode == 1 and "keep-first" in result.stderr, result.stderr
    path = cluster.write_file("right.csv", f"{header},Cost ($)\nben,2026-11-02,buy,2,7\n")
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0, f"the first valid load is refused: {result.stderr.strip()}"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="`clicks %` fills the property `clicks`, if only the first row of its NDJSON body spells `userId`",
)
def test_first_json_row_does_not_rename_columns_of_other_rows(cluster):
    """The first JSON row does not rename the columns of other rows.

    Steps: declare `clicks`. Send one body with a row that has `userId`, and a row that has `user_id` and `clicks %`.
    """
    rows = [
        {"userId": "ana", "timestamp": "2026-11-01", "event_type": "report"},
        {"user_id": "ben", "timestamp": "2026-11-01", "event_type": "report", "clicks %": 35},
    ]
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"clicks": "integer"}})[0] == 200
    body = "\n".join(map(json.dumps, rows))
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "application/x-ndjson"})
    if status != 400:
        pytest.fail(f"the undeclared column `clicks %` got {status} {reply}")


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


def test_two_files_of_one_load_do_not_merge_distinct_columns(cluster):
    """Two files of one load do not merge distinct columns.

    Steps: declare `clicks`. Load a file with `user_id` and `clicks` together with one that has `User ID` and `Clicks
    %`.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"clicks": "integer"}})[0] == 200
    paths = [
        cluster.write_file("log.csv", "user_id,timestamp,event_type,clicks\nana,2026-11-01,buy,5\n"),
        cluster.write_file("sheet.csv", "User ID,timestamp,event_type,Clicks %\nben,2026-11-01,buy,77\n"),
    ]
    for arguments in (paths, paths[::-1], [*paths, "--dry-run"]):
        result = cluster.run_command("load", "ads", *arguments)
        assert result.returncode != 0, "both columns are accepted for the property clicks"
        assert "--rename" in result.stdout + result.stderr, result.stderr
    cluster.run_command("load", "ads", *paths, "--rename", "Clicks %=clicks").check_returncode()
