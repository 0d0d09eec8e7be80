"""Distinct events are neither merged nor refused."""

import json

from support.harness import Cluster


def test_count_of_identical_events_does_not_depend_on_batches():
    """The count of identical events does not depend on batches.

    Steps: a log with one-second precision has two identical clicks. They are sent as two batches with different
    idempotency keys.
    """
    header = "user_id,timestamp,event_type\n"
    row = "ana,2026-11-01T10:00:00Z,click\n"
    with Cluster() as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        for index, rows in enumerate([row, row]):
            status, body = cluster.request(
                "POST",
                "/v1/datasets/ads/events",
                header + rows,
                {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{index}"},
            )
            assert status == 200, body
        counts = [cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[1]["rows"][0]["events"]]
        assert (
            "--append" in cluster.run_command("load", "ads", cluster.write_file("night.csv", header + row * 2)).stderr
        )
        counts.append(cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"])
        assert counts == [2, 2], f"expected 2 events before and after the load, got {counts}"


def test_events_that_differ_in_seventh_decimal_place_both_count():
    """Events that differ in the seventh decimal place both count.

    Steps: two live batches, each with one impression of one user in one second, with the costs 0.0000121 and 0.0000124.
    """
    with Cluster() as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})
        for cost in ("0.0000121", "0.0000124"):
            status, body = cluster.request(
                "POST",
                "/v1/datasets/ads/events",
                f"user_id,timestamp,event_type,cost\nana,2026-11-01T10:00:00Z,impression,{cost}\n",
                {"Content-Type": "text/csv", "Idempotency-Key": cost},
            )
            assert status == 200, body
        row = cluster.query("ads", {"type": "count", "sum": "cost", "min_snapshot": body["sequence"]})[1]["rows"][0]
        assert row["events"] == 2, f"expected 2 acknowledged events, got {row}"


def test_text_none_is_accepted_beside_null(cluster):
    """The text `none` is accepted beside a null.

    Steps: declare `medium` a `string`. A user has two page views in one second, without an `event_id`: one has no
    medium, and the other has `none`. They arrive in consecutive batches.
    """
    header = "user_id,timestamp,event_type,medium\n"
    batches = ["ana,1793520000,page_view,\n", "ana,1793520000,page_view,none\nben,1793520001,purchase,cpc\n"]
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"medium": "string"}})[0] == 200
    for rows in batches:
        reply = cluster.request("POST", "/v1/datasets/ads/events", header + rows, {"Content-Type": "text/csv"})
        assert reply[0] == 200, f"a batch of new events got {reply}"
    assert cluster.query("ads", {"type": "count", "min_snapshot": reply[1]["sequence"]})[1]["rows"][0]["events"] == 3


REPLACE_DAY = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
VALUES = {"postcodes": ("94107", "02134"), "skus": ("1001", "1001-B"), "dates": ("01/13/2026", "TBD")}


def test_corrected_rejected_row_loads_unless_its_value_needs_another_type(cluster):
    """A corrected rejected row can be loaded.

    Steps: create a dataset from a file with `--rejected-rows`. One row lacks its `user_id`, and has the only postcode
    with a leading zero (or the only SKU with a letter, or the only date `TBD`). Fill in the id, and replace the day
    with that file.
    """
    text = "user_id,timestamp,event_type,code\n1,2026-11-01,buy,{1}\n{0},2026-11-01,buy,{2}\n"
    problems = []
    for name, values in VALUES.items():
        path = cluster.write_file(f"{name}.csv", text.format("", *values))
        rejected_path = path.with_suffix(".json")
        cluster.run_command("load", name, path, "--rejected-rows", rejected_path).check_returncode()
        if (column := json.loads(rejected_path.read_text())["column"]) != "user_id":
            problems.append(f"{name}: the row is rejected for the column {column!r}")
        result = cluster.run_command("load", name, cluster.write_file(path.name, text.format(2, *values)), *REPLACE_DAY)
        is_refused = result.returncode != 0 and f'row 3, column "code", value "{values[1]}"' in result.stderr
        if not (result.returncode == 0 if values[1] == "TBD" else is_refused):
            problems.append(f"{name}: exit {result.returncode}: {result.stderr.strip()}")
    assert not problems, "\n".join(problems)


def test_strings_that_are_equal_as_numbers_are_distinct(cluster):
    """Strings that are equal as numbers are distinct.

    Steps: declare the strings `version` and `$version`. Under `User ID`, load a row with `version` 1.1, and then one of
    the same user, time and type with `$version` 1.10.
    """
    properties = {"version": "string", "$version": "string"}
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
    for column, value in [("version", "1.1"), ("$version", "1.10")]:
        text = f"User ID,timestamp,event_type,{column}\nana,2026-11-01,open,{value}\n"
        result = cluster.run_command("load", "ads", cluster.write_file("events.csv", text), "--append")
        assert result.returncode == 0, f"the load of {column} failed: {result.stderr}"
    assert cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"] == 2


def test_feed_of_similar_strings_is_stored(cluster):
    """A feed of similar strings is stored.

    Steps: send six events without ids that differ only in `keyword`, one per batch, over HTTP and with `ingest`.
    """
    keywords = [None, "", "shoes", "shoes ", "true", "True"]
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"keyword": "string"}})[0] == 200
    for index, keyword in enumerate(keywords):
        event = {"timestamp": 1793527200, "event_type": "search", "keyword": keyword}
        result = cluster.run_command("ingest", "ads", input=json.dumps({"user_id": "ben", **event}))
        assert result.returncode == 0, f"the keyword {keyword!r} got {result.stderr}"
        body, headers = json.dumps({"user_id": "ana", **event}), {"Content-Type": "application/x-ndjson"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
        assert status == 200, f"the keyword {keyword!r} got {reply}"
    [row] = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"]
    assert row["events"] == 2 * len(keywords), f"the dataset has {row['events']} events"


def test_ingest_accepts_every_row_of_valid_file(cluster):
    """`ingest` accepts every row of a valid file.

    Steps: declare `medium` a `string`. Ingest a CSV file of 300,000 rows without an `event_id`, sorted by medium. A
    user has two page views in one second: the first row has no medium, and a late one has `none`.
    """
    row_count = 300_000
    rows = [("ana", ""), *((index, "cpc") for index in range(row_count)), ("ana", "none")]
    lines = "".join(f"{user_id},1793520000,page_view,{medium}\n" for user_id, medium in rows)
    cluster.run_command("dataset", "put", "ads", "medium=string", check=True)
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,medium\n" + lines)
    results = [cluster.run_command(command, "ads", path) for command in ["ingest", "ingest", "load"]]
    errors = [result.stderr for result in results if result.returncode]
    assert not errors, f"{len(errors)} of {len(results)} commands refuse a valid file: {errors[:1]}"


def test_load_that_differs_in_seventh_decimal_place_is_accepted(cluster):
    """A load that differs in the seventh decimal place is accepted.

    Steps: one user bids twice in one second, without `event_id`. The first file has 0.0000121 and no region, and the
    second has 0.0000124 and the region `NA`, which is a `string` property.
    """
    row_start = "user_id,timestamp,event_type,revenue,region\nana,2026-11-01T10:00:00Z,bid,"
    definition = {"properties": {"revenue": "decimal", "region": "string"}}
    assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
    for values in ("0.0000121,", "0.0000124,NA"):
        result = cluster.run_command(
            "load", "ads", cluster.write_file("bids.csv", f"{row_start}{values}\n"), "--append"
        )
        assert result.returncode == 0, f"the distinct event {values} is refused: {result.stderr}"
    row = cluster.query("ads", {"type": "count"})[1]["rows"][0]
    assert row["events"] == 2, f"expected 2 events, got {row}"


def test_load_of_new_events_is_not_refused_as_reload():
    """A load of new events is not refused as a reload.

    Steps: Ana's first click has no country, and the campaign `spring`. A later load has `country=de/late.csv`, with her
    click on `summer` in the same second. Neither has an `event_id`.
    """
    header = "user_id,timestamp,event_type,campaign"
    key = "ana,2026-11-01T10:00:00Z,click"
    with Cluster() as cluster:
        content = f"{header},country\n{key},spring,\nben,2026-11-01T11:00:00Z,click,spring,fr\n"
        assert cluster.run_command("load", "ads", cluster.write_file("first.csv", content)).returncode == 0
        cluster.write_file("events/country=de/late.csv", f"{header}\n{key},summer\n")
        result = cluster.run_command("load", "ads", cluster.directory / "events", "--append")
        assert result.returncode == 0, f"exit status {result.returncode}: {result.stderr}"
        query = {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]}
        event_count = cluster.query("ads", query)[1]["rows"][0]["events"]
        assert event_count == 3, f"the dataset has {event_count} events, expected 3"


def test_million_rows_with_daily_timestamps_and_float_ids_load(cluster):
    """A million rows with daily timestamps and float ids load.

    Steps: `load` a CSV of a million rows for 25,000 users on one date, whose `user_id` pandas wrote as `101.0`, into a
    new dataset.
    """
    suffix = ".0"
    rows = (f"{index // 40}{suffix},2026-11-01,impression,{index}\n" for index in range(1_000_000))
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + "".join(rows))
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0, f"load exited with {result.returncode}: {result.stderr.strip()}"


def test_json_file_with_similar_strings_loads(cluster):
    """A JSON file with similar strings loads.

    Steps: a user searches for "red" and then "red " within one second, without ids. The NDJSON feed has delivered only
    the first. Load the night's NDJSON file, which has both.
    """
    lines = [
        json.dumps({"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "search", "term": term}) + "\n"
        for term in ["red", "red "]
    ]
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"term": "string"}})[0] == 200
    cluster.run_command("ingest", "ads", cluster.write_file("feed.ndjson", lines[0])).check_returncode()
    result = cluster.run_command("load", "ads", cluster.write_file("night.ndjson", "".join(lines)), "--key", "term")
    assert result.returncode == 0, result.stderr.strip()
    assert cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"] == 2
