"""Only a write that commits changes the schema."""

import http.client
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster

PATH = "/v1/datasets/ads"
CSV_HEADERS = {"Content-Type": "text/csv"}


def test_event_types_of_aborted_load_do_not_count_against_limit():
    """The event types of an aborted load do not count against the limit.

    Steps: one node with `--memory-limit 2GB`, so the limit is 10,000 types. Commit one click. Send 10 parts of 1,000
    rows whose `event_type` and `event_id` are swapped (9,999 types), and run `load-abort`. Then send a live batch with
    one purchase, and load the corrected file.
    """
    header = "user_id,timestamp,event_type,event_id\n"
    swapped_header = "user_id,timestamp,event_id,event_type\n"
    rows = [f"u{index},2026-11-01T10:00:00Z,view,e{index}\n" for index in range(9999)]
    with Cluster(1, node_options=["--memory-limit", "2GB"]) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("a.csv", header + "a,2026-11-01,click,1\n"))
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "night")
        for part in range(10):
            content = swapped_header + "".join(rows[part * 1000 : (part + 1) * 1000])
            path = cluster.write_file(f"part-{part}.csv", content)
            cluster.run_checked_command("load-add", "ads", "--load", "night", "--part", part, path)
        cluster.run_checked_command("load-abort", "ads", "--load", "night")
        batch = header + "a,2026-11-02,purchase,2\n"
        status, body = cluster.request("POST", "/v1/datasets/ads/events", batch, {"Content-Type": "text/csv"})
        result = cluster.run_command("load", "ads", cluster.write_file("corrected.csv", header + "".join(rows)))
        assert status == 200 and result.returncode == 0, (
            f"the live batch got {status} {body}, and the corrected load exited with {result.returncode} {result.stderr}"
        )


def test_concurrent_batches_add_one_column_with_compatible_types():
    """Concurrent batches add one column with compatible types.

    Steps: three producers send a batch with `?add_columns=true` at the same time. The new column is 1 in the first, 1.5
    in the second and null in the third. Repeat for 10 columns.
    """
    column_count = 10
    values = [1, 1.5, None]
    with Cluster() as cluster:

        def send_batch(index, column_index):
            value = values[(index + column_index) % len(values)]
            event = {
                "user_id": index,
                "timestamp": "2026-11-02T10:00:00Z",
                "event_type": "click",
                f"p{column_index}": value,
            }
            return cluster.request(
                "POST",
                "/v1/datasets/ads/events?add_columns=true",
                json.dumps(event),
                {"Content-Type": "application/x-ndjson"},
                index,
            )

        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        responses = []
        with ThreadPoolExecutor(3) as executor:
            for column_index in range(column_count):
                responses += executor.map(send_batch, range(3), [column_index] * 3)
        refusals = [reply for status, reply in responses if status == 400]
        assert not refusals, f"{len(refusals)} of {len(responses)} valid batches got 400, such as {refusals[:1]}"


def test_load_commits_while_feed_adds_columns():
    """A load commits while a feed adds columns.

    Steps: load 3 million rows with `--add-columns` and the new column `price`. Meanwhile, a live batch adds another
    column every 0.25 s, for at most 45 s.
    """
    row_count = 3_000_000
    feed_seconds = 45
    batch_interval_seconds = 0.25
    with Cluster(1, thread_count=1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        rows = "".join(f"u{index},{1790000000 + index},click,{index}\n" for index in range(row_count))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,price\n" + rows)
        loader = cluster.spawn_process(
            [cluster.binary_path, "load", "ads", path, "--add-columns", "--url", cluster.urls[0]]
        )
        start_time, batch_count = time.monotonic(), 0
        while loader.poll() is None:
            assert time.monotonic() < start_time + feed_seconds, f"the load has not committed in {feed_seconds} s"
            batch_count += 1
            column = f"flag_{batch_count}"
            body = f"user_id,timestamp,event_type,{column}\nana,{1790000000 + batch_count},view,1\n"
            reply = cluster.request("POST", f"{PATH}/events?add_columns=true", body, {"Content-Type": "text/csv"})
            assert reply[0] == 200, reply
            time.sleep(batch_interval_seconds)
        assert loader.returncode == 0
        print(f"the load took {time.monotonic() - start_time:.1f} s")


def test_aborted_load_leaves_no_inferred_type(cluster):
    """An aborted load leaves no inferred type.

    Steps: declare `price` as unknown. Stage a slice with the price `free` and abort its load.
    """
    path = "/v1/datasets/ads"
    assert cluster.request("PUT", path, {"properties": {"price": "unknown"}})[0] == 200
    load_path = f"{path}/loads/{cluster.request('POST', path + '/loads', {})[1]['load_id']}"
    body = "user_id,timestamp,event_type,price\nana,2026-11-01,purchase,free\n"
    slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
    assert cluster.request("PUT", slice_path, body, {"Content-Type": "text/csv"})[0] == 200
    assert cluster.request("DELETE", load_path)[0] == 200
    price_type = cluster.request("GET", path)[1]["properties"]["price"]
    assert price_type == "unknown", f"after the aborted load, the type is {price_type}"


def recreate_dataset(cluster):
    assert cluster.request("DELETE", PATH)[0] == 200
    assert cluster.request("PUT", PATH, {"properties": {"zip": "unknown"}})[0] == 200


def check_batch(dropped_type, text, expected):
    body = f"user_id,timestamp,event_type,zip\n1,2026-11-01T10:00:00Z,click,{text}\n".encode()
    with Cluster() as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"zip": dropped_type}})[0] == 200
        connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=30)
        connection.putrequest("POST", f"{PATH}/events")
        connection.putheader("Content-Type", "text/csv")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[:10])
        time.sleep(0.5)
        recreate_dataset(cluster)
        connection.send(body[10:])
        response = connection.getresponse()
        reply = json.load(response)
        assert response.status == 200, f"expected 200 for the batch, got {response.status} {reply}"
        query = {"type": "count", "breakdown": ["zip"], "min_snapshot": reply["sequence"]}
        groups = [row["group"] for row in cluster.query("ads", query)[1]["rows"]]
        assert json.dumps(groups) == json.dumps([[expected]]), (
            f"the new dataset has {groups}, expected [[{expected!r}]]"
        )


def test_batch_is_parsed_with_schema_of_recreated_dataset():
    """A batch is parsed with the schema of the recreated dataset.

    Steps, without a fault: `zip` has the type integer by mistake. While a live batch with the zip code `02134` is being
    uploaded, drop the dataset and create it with an untyped `zip`. The same with `1` in a `boolean`, which the dropped
    type reads without an error.
    """
    check_batch("integer", "02134", "02134")
    check_batch("boolean", "1", 1)


@pytest.mark.extended
def test_batch_with_new_column_does_not_recreate_dropped_dataset():
    """A batch with a new column does not recreate a dropped dataset.

    Steps: create a dataset with a time to live and an event order. Send a keyed CSV batch of a million rows with one
    new column, and drop the dataset after a delay, which grows from round to round. Nothing creates the dataset
    afterwards.
    """
    timestamp = int(time.time())
    body = "user_id,timestamp,event_type,page\n" + "".join(f"u{n},{timestamp},click,p{n}\n" for n in range(1_000_000))
    with Cluster(1) as cluster, ThreadPoolExecutor() as executor:
        for round_index in range(12):
            path, delay = f"/v1/datasets/ads{round_index}", 0.05 * 1.5**round_index
            definition = {"event_order": ["view", "click"], "properties": {}}
            assert cluster.request("PUT", path, definition)[0] == 200
            assert cluster.request("PUT", f"{path}/time-to-live", {"time_to_live": "30d"})[0] == 200
            headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{round_index}"}
            batch = executor.submit(cluster.request, "POST", f"{path}/events?add_columns=true", body, headers)
            time.sleep(delay)
            drop_reply = cluster.request("DELETE", path)
            assert drop_reply[0] == 200, drop_reply
            batch_reply = batch.result()
            status, dataset = cluster.request("GET", path)
            assert status == 404, f"drop: {drop_reply}, batch: {batch_reply}, the dataset afterwards: {dataset}"


def format_body(price):
    return f"user_id,timestamp,event_type,price\nana,2026-11-01T10:00:00Z,purchase,{price}\n"


def test_failed_write_widens_no_type():
    """A failed write widens no type.

    Steps: declare `price` as an integer. (1) Stage a slice with the price 1.5 and abort its load. (2) In another
    dataset, send that price in a batch that reuses an Idempotency-Key, and gets 409.
    """
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "first"}
    with Cluster(1) as cluster:
        paths, body = ["/v1/datasets/load", "/v1/datasets/batch"], format_body(1.5)
        for path in paths:
            assert cluster.request("PUT", path, {"properties": {"price": "integer"}})[0] == 200
        load_path = f"{paths[0]}/loads/{cluster.request('POST', paths[0] + '/loads', {})[1]['load_id']}"
        assert cluster.request("PUT", f"{load_path}/parts/0/attempts/1/slices/0", body, headers)[0] == 200
        assert cluster.request("DELETE", load_path)[0] == 200
        assert cluster.request("POST", f"{paths[1]}/events", format_body(1), headers)[0] == 200
        assert cluster.request("POST", f"{paths[1]}/events", body, headers)[0] == 409
        types = [cluster.request("GET", path)[1]["properties"]["price"] for path in paths]
        assert types == ["integer"] * 2, f"after the load and the batch, the types are {types}"


def send_batches(cluster):
    statuses = []
    for name, value in (("price", 1.5), ("color", "red")):
        body = f"user_id,timestamp,event_type,{name}\nana,2026-11-01,click,{value}\n"
        headers = {"Content-Type": "text/csv", "Idempotency-Key": name}
        statuses.append(cluster.request("POST", f"{PATH}/events?add_columns=true", body, headers)[0])
    return statuses


def test_late_batch_does_not_change_recreated_schema():
    """A late batch does not change a recreated schema.

    Steps: send two batches with keys: one has a decimal `price`, and one adds the column `color`. Drop the dataset,
    create it with an integer `price`, and repeat both.
    """
    with Cluster(1) as cluster:
        definition = {"properties": {"price": "integer"}}
        assert cluster.request("PUT", PATH, definition)[0] == 200
        assert send_batches(cluster) == [200, 200]
        assert cluster.request("DELETE", PATH)[0] == 200
        assert cluster.request("PUT", PATH, definition)[0] == 200
        assert send_batches(cluster) == [409, 409]
        properties = cluster.request("GET", PATH)[1]["properties"]
        assert properties == definition["properties"], f"the new dataset has the properties {properties}"


def test_late_load_begin_adds_no_columns():
    """A late `load-begin` adds no columns.

    Steps: begin a load that defines the property `price`. Drop the dataset, create it without properties, and repeat
    the first request, as a proxy may.
    """
    with Cluster(1) as cluster:
        path, headers = "/v1/datasets/ads", {"Idempotency-Key": "monday"}
        request = {"dataset": {"properties": {"price": "decimal"}}}
        assert cluster.request("POST", f"{path}/loads", request, headers)[0] == 200
        assert cluster.request("DELETE", path)[0] == 200
        assert cluster.request("PUT", path, {})[0] == 200
        cluster.request("POST", f"{path}/loads", request, headers)
        properties = cluster.request("GET", path)[1]["properties"]
        assert not properties, f"the new dataset has the properties {properties}"


def add_property(cluster, name):
    body = f"user_id,timestamp,event_type,{name}\nana,1790000000,click,gold\n"
    return cluster.request("POST", f"{PATH}/events?add_columns=true", body, CSV_HEADERS)


def test_open_table_load_does_not_block_new_property(cluster):
    """An open table load does not block a new property.

    Steps: stage a load of the table `crm`, and send a batch that adds the property `crm.tier`. Then commit the load.
    """
    assert cluster.request("PUT", PATH, {})[0] == 200
    table, rows = {"name": "crm", "key": "user_id", "columns": {"tier": "string"}}, "user_id,tier\nana,old\n"
    path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {'table': table})[1]['load_id']}"
    assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", rows, CSV_HEADERS)[0] == 200
    assert cluster.request("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})[0] == 200
    reply = add_property(cluster, "crm.tier")
    assert reply[0] == 200, f"the batch got {reply}"
    reply = cluster.request("POST", f"{path}/commit")
    assert reply[0] == 409, f"the commit of the clashing table got {reply}"
    reply = cluster.request("PUT", f"{PATH}/tables/plans?key=user_id", rows, CSV_HEADERS)
    assert reply[0] == 200, f"the put of another table got {reply}"
    reply = add_property(cluster, "plans.tier")
    assert reply[0] == 400, f"a batch that clashes with a committed table got {reply}"


@pytest.mark.extended
def test_overlapping_commits_of_one_load_all_get_its_sequence():
    """Overlapping commits of one load all get its sequence.

    Steps: live batches add columns. Meanwhile, stage loads that each add a property, and send each commit to all three
    nodes, as a client does that repeats it after a timeout. It is a race, so it tries for 30 s.
    """

    def format_body(column):
        return f"user_id,timestamp,event_type,{column}\nana,1790000000,click,text\n"

    def commit_beside_feed(cluster, path):
        """Create the dataset at `path`, and return the replies to the commit of one load."""
        assert cluster.request("PUT", path, {"identity": {"append": True}})[0] == 200
        load_id = cluster.request("POST", f"{path}/loads", {"dataset": {"properties": {"loaded": "string"}}})[1][
            "load_id"
        ]
        load_path, is_stopping, column_numbers = f"{path}/loads/{load_id}", threading.Event(), itertools.count()
        slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
        assert cluster.request("PUT", slice_path, format_body("loaded"), CSV_HEADERS)[0] == 200
        assert (
            cluster.request("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})[0] == 200
        )

        def add_columns():
            while not is_stopping.wait(0.003) and (number := next(column_numbers)) < 900:
                cluster.request("POST", f"{path}/events?add_columns=true", format_body(f"c{number}"), CSV_HEADERS)

        with ThreadPoolExecutor(4) as executor:
            executor.submit(add_columns)
            indexes = range(3)
            futures = [
                executor.submit(cluster.request, "POST", f"{load_path}/commit", index=index) for index in indexes
            ]
            replies = [future.result() for future in futures]
            is_stopping.set()
        return replies

    with Cluster(3) as cluster:
        deadline, dataset_numbers = time.monotonic() + 30, itertools.count()
        while time.monotonic() < deadline:
            path = f"/v1/datasets/ads{next(dataset_numbers)}"
            replies = commit_beside_feed(cluster, path)
            statuses = [status for status, _ in replies]
            conflicts = [reply for status, reply in replies if status == 409]
            assert not conflicts, f"the copies of one commit in {path} got {statuses}: {conflicts[:1]}"
            assert set(statuses) == {200}, replies
            assert cluster.request("DELETE", path)[0] == 200


def test_refused_batch_adds_no_column(cluster):
    """A refused batch adds no column.

    Steps: send a batch with `?add_columns=true`, the new column `price`, and offsets that do not continue the stored
    ones, so that it gets 409.
    """
    path = "/v1/datasets/ads"
    assert cluster.request("PUT", path, {})[0] == 200
    event = {"user_id": "ana", "timestamp": 1790000000, "event_type": "click", "price": 1}
    offsets = {"source": "feed", "partitions": [{"partition": 0, "from": 5, "to": 6}]}
    headers = {"Content-Type": "application/x-ndjson", "Userseq-Offsets": json.dumps(offsets)}
    assert cluster.request("POST", f"{path}/events?add_columns=true", event, headers)[0] == 409
    properties = cluster.request("GET", path)[1]["properties"]
    assert not properties, f"after the refused batch, the dataset has the properties {properties}"


def test_refused_commit_widens_no_type(cluster):
    """A refused commit widens no type.

    Steps: declare `price` as an integer. Stage two rows with one identity and the prices 1 and 1.5, so that the commit
    gets 409, and abort the load.
    """
    path = "/v1/datasets/ads"
    assert cluster.request("PUT", path, {"properties": {"price": "integer"}})[0] == 200
    load_path = f"{path}/loads/{cluster.request('POST', path + '/loads', {})[1]['load_id']}"
    rows = [f"ana,2026-11-01,purchase,1,{price}\n" for price in (1, 1.5)]
    body = "user_id,timestamp,event_type,event_id,price\n" + "".join(rows)
    part_path, part = f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2}
    assert cluster.request("PUT", f"{part_path}/attempts/1/slices/0", body, {"Content-Type": "text/csv"})[0] == 200
    assert cluster.request("PUT", part_path, part)[0] == 200
    assert cluster.request("POST", f"{load_path}/commit")[0] == 409
    assert cluster.request("DELETE", load_path)[0] == 200
    price_type = cluster.request("GET", path)[1]["properties"]["price"]
    assert price_type == "integer", f"after the refused commit, the type is {price_type}"


def test_aborted_load_leaves_only_the_definition_of_a_dataset_that_another_load_uses(cluster):
    """The first load creates the dataset with its properties, which other writes may use. Later ones add theirs by commit."""
    loads_path = "/v1/datasets/ads/loads"

    def begin_load(name):
        load = cluster.request("POST", loads_path, {"dataset": {"properties": {name: "string"}}})[1]
        return f"{loads_path}/{load['load_id']}"

    first_path, second_path, third_path = map(begin_load, ["first", "second", "third"])
    assert [cluster.request("DELETE", path)[0] for path in (first_path, third_path)] == [200, 200]
    assert cluster.request("POST", f"{second_path}/commit")[0] == 200
    assert list(cluster.request("GET", "/v1/datasets/ads")[1]["properties"]) == ["first", "second"]
