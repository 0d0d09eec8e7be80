"""A reload adds nothing or is refused."""

from support.harness import Cluster
from support.property_values import count_by_property, format_events, has_diagnostic
from support.s3_server import BUCKET_URL, S3Server

HEADER = "user_id,timestamp,event_type,coupon\n"
STORED_OCCURRENCE = 1
OTHER_OCCURRENCE = 0


def request_json(cluster, method, path, body=None, headers=None):
    status, reply = cluster.request(method, f"/v1/datasets/{path}", body, headers)
    assert status == 200, reply
    return reply


def count_clicks(cluster, dataset_name, sequence):
    query = {"type": "count", "events": {"event": "click"}, "min_snapshot": sequence}
    return request_json(cluster, "POST", f"{dataset_name}/query", query)["rows"][0]["events"]


def send_click(cluster, dataset_name, occurrence):
    """Commit one click, and return the dataset's click count."""
    body = f"user_id,timestamp,event_type,_occurrence\nana,2026-06-01T10:00:00Z,click,{occurrence}\n"
    reply = request_json(cluster, "POST", f"{dataset_name}/events", body, {"Content-Type": "text/csv"})
    return count_clicks(cluster, dataset_name, reply["sequence"])


def prepare_replacement(cluster):
    send_click(cluster, "replacement", OTHER_OCCURRENCE)
    load = request_json(cluster, "POST", "replacement/loads", {"replace": {"from": "2026-06-01", "to": "2026-06-02"}})
    load_path = f"replacement/loads/{load['load_id']}"
    send_click(cluster, "replacement", STORED_OCCURRENCE)
    request_json(
        cluster,
        "PUT",
        f"{load_path}/parts/0/attempts/1/slices/0",
        "user_id,timestamp,event_type\nbo,2026-06-01T12:00:00Z,view\n",
        {"Content-Type": "text/csv"},
    )
    request_json(cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
    assert count_clicks(cluster, "replacement", request_json(cluster, "POST", f"{load_path}/commit")["sequence"]) == 1


def test_restored_dataset_counts_identical_events_like_its_source(cluster):
    """A restored dataset counts identical events like its source.

    Steps: a client splits a file with two identical rows over two live batches, with `_occurrence` 0 and 1 as
    docs/loading.md prescribes. In each scenario only the copy with number 1 is stored when the backup is taken:
    - `replacement`: batch 0 commits, a range replacement begins, batch 1 commits, and the replacement deletes copy 0.
       After the restore, the client resends batch 1.
    - `reordering`: batch 1 commits first. After the restore, the client sends batch 0. The same batch goes to the
       source dataset and to the restored one.
    """
    for name in ("replacement", "reordering"):
        request_json(cluster, "PUT", name, {})
    prepare_replacement(cluster)
    send_click(cluster, "reordering", STORED_OCCURRENCE)
    errors = []
    for name, occurrence, expected in (("replacement", STORED_OCCURRENCE, 1), ("reordering", OTHER_OCCURRENCE, 2)):
        cluster.run_checked_command("backup", name, cluster.directory / name)
        cluster.run_checked_command("restore", f"restored_{name}", cluster.directory / name)
        assert send_click(cluster, name, occurrence) == expected
        if (click_count := send_click(cluster, f"restored_{name}", occurrence)) != expected:
            errors.append(f"{name}: the restored dataset has {click_count} clicks, expected {expected}")
    assert not errors, "; ".join(errors)


PATH = "/v1/datasets/ads"


def test_batch_can_be_repeated_after_replacement():
    """A batch can be repeated after a replacement.

    Steps: commit a keyed batch of two rows without ids, one with the property value `2025-01-01 09:00:00`. Replace that
    row's day with a file that spells it `2025-01-01T09:00:00Z`, as docs/loading.md advises for a nightly file. Repeat
    the batch with its key, as a client does after a lost reply.
    """
    prefix = "user_id,timestamp,event_type,sent_at\nana,2025-01-01T10:00:00Z,click,"
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"sent_at": "string"}})[0] == 200
        body = f"{prefix}2025-01-01 09:00:00\nben,2025-01-02T10:00:00Z,click,2025-01-02 09:00:00\n"
        request = ("POST", f"{PATH}/events", body, {"Content-Type": "text/csv", "Idempotency-Key": "batch-1"})
        first_reply = cluster.request(*request)
        assert first_reply[0] == 200, first_reply
        spelling = "2025-01-01T09:00:00Z"
        path = cluster.write_file("nightly.csv", f"{prefix}{spelling}\n")
        load = cluster.run_command(
            "load", "ads", path, "--replace-from", "2025-01-01", "--replace-to", "2025-01-02", "--yes"
        )
        assert load.returncode == 0, load.stderr
        reply = cluster.request(*request)
        assert reply == first_reply, f"the repeat got {reply}; expected {first_reply}"


def test_reload_adds_nothing_after_similar_column_was_added(cluster):
    """A reload adds nothing after a similar column was added.

    Steps: load `user_id, price (usd)`. Load a sheet with `User ID, Price (USD)`, which fills `price (usd)`. Load
    `user_id, price_usd` with `--add-columns`. Load the sheet again.
    """
    columns = "timestamp,event_type"
    first_path = cluster.write_file("log.csv", f"user_id,{columns},price (usd)\nana,2026-11-01,buy,5\n")
    sheet_path = cluster.write_file("sheet.csv", f"User ID,{columns},Price (USD)\nben,2026-11-02,buy,6\n")
    column = "price_usd"
    later_path = cluster.write_file("later.csv", f"user_id,{columns},{column}\ncho,2026-11-03,buy,7\n")
    for path in (first_path, sheet_path):
        cluster.run_command("load", "ads", path, "--add-columns").check_returncode()
    result = cluster.run_command("load", "ads", later_path, "--add-columns")
    assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
    expected_count = 3 if result.returncode == 0 else 2
    result = cluster.run_command("load", "ads", sheet_path)
    assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
    event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
    assert event_count == expected_count, f"{event_count} events after the reload, expected {expected_count}"


def test_reload_adds_nothing_after_its_exact_spelling_was_declared(cluster):
    """A reload adds nothing after its exact spelling was declared.

    Steps: load a file with `User ID` and `Cost ($)`, which fills `cost`. Declare `Cost ($)`, and load the file again.
    """
    path = cluster.write_file("day.csv", "User ID,timestamp,event_type,Cost ($)\nana,2026-11-01,buy,5\n")
    cluster.run_command("load", "ads", path).check_returncode()
    definition = {"properties": {"Cost ($)": "integer"}}
    assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0, result.stderr
    event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
    assert event_count == 1, f"the dataset has {event_count} events after the reload, expected 1"


def test_reload_adds_nothing_after_its_column_was_declared_with_another_type(cluster):
    """A reload adds nothing after its column was declared with another type.

    Steps: load a file with `User ID` and the `Cost ($)` 5.50, which fills the decimal `cost`. Declare `Cost ($)` as a
    string, and load the file again.
    """
    path = cluster.write_file("day.csv", "User ID,timestamp,event_type,Cost ($)\nana,2026-11-01,buy,5.50\n")
    cluster.run_command("load", "ads", path).check_returncode()
    definition = {"properties": {"Cost ($)": "string"}}
    assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0, result.stderr
    event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
    assert event_count == 1, f"the dataset has {event_count} events after the reload, expected 1"


def count_events(cluster, name):
    snapshot = cluster.request("GET", f"/v1/datasets/{name}/tables")[1]["snapshot"]
    return sum(row["events"] for row in cluster.query(name, {"type": "count", "min_snapshot": snapshot})[1]["rows"])


def test_reload_of_null_words_adds_nothing_after_move_by_export(cluster):
    """A reload of null words adds nothing after a move by export.

    Steps: load day1.csv, whose `coupon` is only `NULL` and so is stored as null, and day2.csv, which makes it a
    `string`. Export the dataset. Move it once with `dataset put` and `load`, and once with `ingest --add-columns`,
    which declares nothing. Load day1.csv into each new dataset.
    """
    first_path = cluster.write_file("day1.csv", HEADER + "ana,2026-11-01T10:00:00Z,buy,NULL\n")
    second_path = cluster.write_file("day2.csv", HEADER + "bob,2026-11-02T10:00:00Z,buy,FALL\n")
    for path in (first_path, second_path):
        cluster.run_command("load", "ads", path, check=True)
    export_directory = cluster.directory / "export"
    cluster.run_command("export", "ads", export_directory, check=True)
    event_counts = {}
    for name, properties, command in [
        ("declared", {"coupon": "string"}, ["load"]),
        ("ingested", {}, ["ingest", "--add-columns"]),
    ]:
        assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": properties})[0] == 200
        cluster.run_command(*command, name, export_directory, check=True)
        result = cluster.run_command("load", name, first_path)
        assert result.returncode == 0 or "--append" in result.stderr, result.stderr
        event_counts[name] = count_events(cluster, name)
    assert set(event_counts.values()) == {2}, f"the event counts are {event_counts}, expected 2 each"


def test_reload_of_null_words_adds_nothing_after_feed_added_their_column(cluster):
    """A reload of null words adds nothing after a feed added their column.

    Steps: a load over HTTP stages a CSV with the new column `coupon`, which is only `NULL` and so is read as null. A
    live batch with `?add_columns=true` adds `coupon` as a `string`. The load commits. The same file is loaded again.
    """
    loaded_rows = HEADER + "ana,2026-11-01T10:00:00Z,buy,NULL\n"
    live_rows = HEADER + "bob,2026-11-09T10:00:00Z,buy,FALL\n"

    def send_request(method, path, body=None):
        headers = {"Content-Type": "text/csv"} if isinstance(body, str) else {}
        status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, headers)
        assert status == 200, (path, reply)
        return reply

    send_request("PUT", "", {"properties": {}})
    load = send_request("POST", "/loads", {"dataset": {"properties": {"coupon": "unknown"}}})
    load_path = f"/loads/{load['load_id']}"
    send_request("PUT", f"{load_path}/parts/0/attempts/1/slices/0", loaded_rows)
    send_request("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
    requests = [("/events?add_columns=true", live_rows), (f"{load_path}/commit", None)]
    for path, body in requests:
        send_request("POST", path, body)
    result = cluster.run_command("load", "ads", cluster.write_file("day1.csv", loaded_rows))
    assert result.returncode == 0 or "--append" in result.stderr, result.stderr
    query = {"type": "count", "min_snapshot": send_request("GET", "/tables")["snapshot"]}
    event_count = sum(row["events"] for row in send_request("POST", "/query", query)["rows"])
    assert event_count == 2, f"the dataset has {event_count} events, expected 2"


def test_reload_by_relative_path_adds_nothing():
    """A reload by a relative path adds nothing."""
    with Cluster() as cluster:
        path = cluster.write_file("events/country=de/part-0.csv", format_events("revenue", ["5"]))
        cluster.run_checked_command("load", "shop", "events", cwd=cluster.directory)
        if has_diagnostic(cluster.run_command("load", "shop", path.name, cwd=path.parent)):
            return
        counts = count_by_property(cluster, "shop", "country")
    assert counts == {"de": 1}, f"expected {{'de': 1}}, got {counts}"


def test_restored_dataset_does_not_duplicate_null_words(cluster):
    """A restored dataset does not duplicate null words.

    Steps: commit a row with `NULL` in an `unknown` property, declare that a `string`, back up and restore. Send the row
    again.
    """
    body = "user_id,timestamp,event_type,medium\nana,1793520000,page_view,NULL\n"

    def send_row(dataset):
        return cluster.request("POST", f"/v1/datasets/{dataset}/events", body, {"Content-Type": "text/csv"})

    cluster.run_command("dataset", "put", "ads", "medium=unknown", check=True)
    sequence = send_row("ads")[1]["sequence"]
    assert cluster.request("POST", "/v1/datasets/ads/query", {"type": "count", "min_snapshot": sequence})[0] == 200
    cluster.run_command("dataset", "put", "ads", "medium=string", check=True)
    cluster.run_command("backup", "ads", cluster.directory / "backup", check=True)
    cluster.run_command("restore", "copy", cluster.directory / "backup", check=True)
    for dataset in ["ads", "copy"]:
        reply = send_row(dataset)
        assert reply[0] == 200, f"the repeat in {dataset} got {reply}"
        rows = cluster.query(dataset, {"type": "count", "min_snapshot": reply[1]["sequence"]})[1]["rows"]
        assert rows[0]["events"] == 1, f"{dataset} has {rows}"


def test_reload_from_s3_adds_nothing_after_property_was_declared():
    """A reload from S3 adds nothing after a property was declared.

    Steps: the dataset exists, and the 50 rows have no `event_id`.
    1. `country=de/a.csv` is loaded while the dataset lacks `country`. The load is repeated with `--add-columns`.
    2. `a.csv` has the country `N/A` while `country` is `unknown`. It is declared `string`, and the load is repeated.
    """
    header = "user_id,timestamp,event_type"
    row_count = 50

    def format_csv(header_suffix, row_suffix):
        rows = "".join(f"user{index},2026-11-01T10:00:00Z,click{row_suffix}\n" for index in range(row_count))
        return f"{header}{header_suffix}\n{rows}"

    scenarios = [("directory", "country=de/a.csv", "", "", ""), ("null_word", "a.csv", ",country", ",N/A", ",")]
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        problems = []
        for dataset, key, header_suffix, row_suffix, first_suffix in scenarios:
            content = format_csv(header_suffix, row_suffix)
            server.objects[f"{dataset}/{key}"] = content.encode()
            cluster.write_file(f"{dataset}/{key}", content)
            location = f"{BUCKET_URL}/{dataset}/"
            first_content = f"{header}{header_suffix}\nana,2026-10-01,view{first_suffix}\n"
            first_path = cluster.write_file("first.csv", first_content)
            cluster.run_checked_command("load", dataset, first_path)
            cluster.run_checked_command("load", dataset, location)
            if dataset == "null_word":
                cluster.run_checked_command("dataset", "put", dataset, "country=string")
            result = cluster.run_command("load", dataset, location, "--add-columns")
            snapshot = cluster.request("GET", f"/v1/datasets/{dataset}/tables")[1]["snapshot"]
            query = {"type": "count", "events": {"event": "click"}, "min_snapshot": snapshot}
            event_count = cluster.query(dataset, query)[1]["rows"][0]["events"]
            if event_count != row_count:
                problems.append(f"{dataset}: exit status {result.returncode}, {event_count} events of {row_count} rows")
        assert not problems, "; ".join(problems)


def test_reload_from_another_working_directory_adds_nothing(cluster):
    """A reload from another working directory adds nothing.

    Steps: a scheduler runs each attempt in `run_id=N/`. The first attempt runs `userseq load ads events.csv`, which
    creates the dataset. The retry downloads the same file and runs the same command. The rows have no `event_id`.
    """
    for attempt in [1, 2]:
        name = f"run_id={attempt}"
        path = cluster.write_file(f"{name}/events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
        result = cluster.run_command("load", "ads", path.name, cwd=path.parent)
        assert result.returncode == 0 or (attempt == 2 and "--append" in result.stderr), result.stderr
    event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
    assert event_count == 1, f"expected 1 event, got {event_count}"
