"""The snapshot that a query reads, and the watermark that it reports."""

import json
import threading
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest

from support.harness import HTTP_OPENER, Cluster, wait_until
from support.long_funnels import count_running_queries
from support.paused_threads import pause_threads

RETENTION_SECONDS = 75


def commit_visible_event(cluster):
    """Commit one event, and return the snapshot that has it. It needs no scan."""
    sequence = commit_event(cluster, uuid.uuid4())
    wait_until(lambda: get_published_snapshot(cluster) >= sequence, 60, f"snapshot {sequence}")
    return sequence


def get_published_snapshot(cluster):
    return cluster.request("GET", "/v1/cluster/snapshot")[1]["snapshot"]


@pytest.mark.extended
def test_slow_query_returns_readable_snapshot():
    """A slow query returns a readable snapshot.

    Steps, on one node with default settings:
    1. Pause the node's scan thread, and start a query with `"timeout": "10m"`.
    2. Send a small live batch every second. Four other clients start queries at newer snapshots.
    3. Resume the thread once the snapshot before the query's has been expired for 10 s. Without a renewal, the
       query's own would have expired too.
    4. As soon as the query is answered, send another query with its `snapshot`.
    """
    newer_query_count = 4
    slow_query = {"type": "attribution", "conversion": {}, "touches": [{}], "models": ["linear"], "timeout": "10m"}
    with Cluster(node_count=1, thread_count=1) as cluster, ThreadPoolExecutor(newer_query_count + 1) as executor:

        def start_query(query):
            running_count = count_running_queries(cluster)
            future = executor.submit(cluster.query, "ads", query, timeout=600)
            wait_until(lambda: count_running_queries(cluster) > running_count, 60, "the start of the query")
            return future

        def commit_and_check_expiry():
            commit_visible_event(cluster)
            time.sleep(1)
            return cluster.query("ads", {"type": "count", "snapshot": older_snapshot, "timeout": "1s"})[0] == 410

        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        older_snapshot, snapshot = commit_visible_event(cluster), commit_visible_event(cluster)
        with pause_threads(cluster.pids[0], "scan-"):
            slow_future = start_query(slow_query)
            for index in range(newer_query_count):
                commit_visible_event(cluster)
                start_query({"type": "count", "limit": index + 1, "cache": False, "timeout": "10m"})
            wait_until(commit_and_check_expiry, 300, f"the expiry of snapshot {older_snapshot}")
            for _ in range(10):
                assert commit_and_check_expiry()
            assert not slow_future.done(), slow_future.result()
        status, answer = slow_future.result()
        assert status == 200, answer
        status, reply = cluster.query("ads", {"type": "count", "snapshot": answer["snapshot"]})
        elapsed_seconds = answer["stats"]["elapsed_seconds"]
        assert status != 410, f"the snapshot that a query returned after {elapsed_seconds:.0f} s has expired: {reply}"
        assert status == 200 and reply["rows"][0]["events"] == 2, reply
        assert answer["snapshot"] == snapshot, f"the query began at snapshot {snapshot}, and was restarted: {answer}"
        assert elapsed_seconds > RETENTION_SECONDS, f"the slow query took only {elapsed_seconds:.0f} s"


def put_table(cluster, column):
    path = cluster.write_file("campaigns.csv", f"campaign,{column}\nspring,acme\n")
    cluster.run_checked_command("table", "put", "ads", "campaigns", path, "--key", "campaign")


def test_query_prints_old_snapshot_whose_table_was_dropped():
    """`query` prints an old snapshot whose table was dropped.

    Steps: a query groups by `campaigns.advertiser`. The table is put again with that column renamed. The query is
    repeated at once with the first answer's `snapshot`.
    """
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
        cluster.run_checked_command("load", "ads", path)
        put_table(cluster, "advertiser")
        query = {"type": "count", "breakdown": ["campaigns.advertiser"]}
        answer = json.loads(cluster.run_checked_command("query", "ads", json.dumps(query), "--format", "json").stdout)
        put_table(cluster, "client")
        query_json = json.dumps({**query, "snapshot": answer["snapshot"]})
        assert "acme" in cluster.run_checked_command("query", "ads", query_json, "--format", "json").stdout
        result = cluster.run_command("query", "ads", query_json)
        assert result.returncode == 0 and "acme" in result.stdout, f"exit status {result.returncode}: {result.stderr}"


def fetch_response_text(url, body=None):
    """Return the headers and the body of a successful response, in lower case."""
    with HTTP_OPENER.open(urllib.request.Request(url, body), timeout=30) as response:
        return f"{response.headers}{response.read().decode()}".lower()


def test_flat_result_has_watermark():
    """A flat result has the watermark.

    Steps: on three nodes, load an event, save a report and create its link. Kill two nodes, and wait until the JSON
    answer of the third shows a lag of 5 s. Fetch the query with `?format=csv`, and the link.
    """
    query = {"type": "count"}
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n1,2026-11-01T10:00:00Z,click\n")
        cluster.run_checked_command("load", "ads", path)
        assert cluster.request("PUT", "/v1/datasets/ads/reports/total", {"query": query})[0] == 200
        link_path = cluster.request("POST", "/v1/datasets/ads/reports/total/link")[1]["path"]
        cluster.kill_nodes(1, 2)
        wait_until(lambda: cluster.query("ads", query)[1].get("lag_seconds", 0) > 5, 60, "a lag of 5 s")
        query_url = f"{cluster.urls[0]}/v1/datasets/ads/query?format=csv"
        responses = {"query": fetch_response_text(query_url, json.dumps(query).encode())}
        responses["link"] = fetch_response_text(cluster.urls[0] + link_path)
        names = [name for name, text in responses.items() if "watermark" not in text and "lag" not in text]
        assert not names, f"with a lag above 5 s, the responses {names} have no watermark or lag: {responses}"


DAY_SECONDS = 86_400


def format_days_ago(day_count):
    return time.strftime("%Y-%m-%dT00:00:00Z", time.gmtime(time.time() - day_count * DAY_SECONDS))


def test_load_does_not_advance_complete_until_past_its_option():
    """A load does not advance `complete_until` past its option.

    Steps, on a new cluster with default settings and no fault:
    1. Create a dataset and set its time to live. The first expiry is the cluster's first commit.
    2. Load events of three days ago and of one day ago, with complete_until two days ago.
    3. Query. Erase the user of the later event, and query again.
    """
    with Cluster(node_count=3) as cluster:

        def send(method, path, body=None, headers=None):
            status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, headers)
            assert status == 200, reply
            return reply

        def set_time_to_live():
            send("PUT", "/time-to-live", {"time_to_live": "90d"})
            time.sleep(3)

        send("PUT", "", {})
        set_time_to_live()
        bound, path = format_days_ago(2), f"/loads/{send('POST', '/loads')['load_id']}"
        rows = f"user_id,timestamp,event_type\nana,{format_days_ago(3)},click\nben,{format_days_ago(1)},click\n"
        send("PUT", f"{path}/parts/0/attempts/1/slices/0", rows, {"Content-Type": "text/csv"})
        send("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2})
        sequence = send("POST", f"{path}/commit?complete_until={bound}")["sequence"]

        after_load = send("POST", "/query", {"type": "count", "min_snapshot": sequence})["complete_until"]
        sequence = send("POST", "/deletions", {"user_ids": ["ben"]})["sequence"]
        after_erasure = send("POST", "/query", {"type": "count", "min_snapshot": sequence})["complete_until"]
        assert after_load == after_erasure == bound, (
            f"complete_until is {after_load} after the load and {after_erasure} after the erasure; expected {bound}"
        )


def test_new_property_does_not_change_old_snapshot():
    """A new property does not change an old snapshot.

    Steps:
    1. Put the user table `geo` with the column `city`, and count by `geo.city`. The answer names snapshot S.
    2. Drop the table, and send a live batch with `?add_columns=true` and the field {"geo": {"city": ...}}.
    3. Repeat the query with `"snapshot": S`.
    """
    with Cluster(3) as cluster:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type\nana,1790000000,click\nben,1790000000,click\n"
        )
        table_path = cluster.write_file("geo.csv", "user_id,city\nana,Berlin\nben,Paris\n")
        for arguments in [("load", "ads", events_path), ("table", "put", "ads", "geo", table_path, "--key", "user_id")]:
            cluster.run_checked_command(*arguments)
        query = {"type": "count", "breakdown": ["geo.city"]}
        status, first_answer = cluster.query("ads", query)
        assert status == 200 and len(first_answer["rows"]) == 2, first_answer
        assert cluster.request("DELETE", "/v1/datasets/ads/tables/geo")[0] == 200
        event = {"user_id": "cho", "timestamp": 1790000000, "event_type": "click", "geo": {"city": "Rome"}}
        status, _ = cluster.request(
            "POST", "/v1/datasets/ads/events?add_columns=true", event, {"Content-Type": "application/x-ndjson"}
        )
        status, answer = cluster.query("ads", {**query, "snapshot": first_answer["snapshot"]})
        if status == 200:
            assert answer["rows"] == first_answer["rows"], (
                f"snapshot {answer['snapshot']} first gave {first_answer['rows']}, and now gives {answer['rows']}"
            )


EVENT_COUNT = 1000


def test_recreated_dataset_does_not_answer_its_old_snapshots_as_empty():
    """A recreated dataset does not answer its old snapshots as empty.

    Steps: load 1,000 events, count them at snapshot S, pin S and export part 0 of 2. Drop the dataset and load other
    events under the same name. Repeat the query with `"snapshot": S`, and export part 1 of S.
    """
    with Cluster() as cluster:

        def run_successfully(*arguments):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, f"{arguments}: {result.stderr}"

        def load_events(event_type):
            rows = "".join(f"user{index},2026-11-02T10:00:00Z,{event_type}\n" for index in range(EVENT_COUNT))
            run_successfully("load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows))

        def count_exported_rows(part):
            """Return None if the export is refused."""
            path = f"/v1/datasets/ads/export?snapshot={snapshot}&format=csv&part={part}&part_count=2"
            status, content = cluster.request("GET", path)
            assert status in (200, 404, 410), content
            return content.count(b"\n") - 1 if status == 200 else None

        load_events("click")
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": 1})
        assert status == 200 and answer["rows"][0]["events"] == EVENT_COUNT, answer
        snapshot = answer["snapshot"]
        assert cluster.request("PUT", "/v1/datasets/ads/pins/1", {"snapshot": snapshot, "seconds": 600})[0] == 200
        first_row_count = count_exported_rows(0)
        run_successfully("dataset", "drop", "ads", "--yes")
        load_events("view")
        status, answer = cluster.query("ads", {"type": "count", "snapshot": snapshot})
        assert status in (200, 404, 410), answer
        event_count = answer["rows"][0]["events"] if status == 200 else None
        second_row_count = count_exported_rows(1)
        assert event_count in (None, EVENT_COUNT) and second_row_count in (None, EVENT_COUNT - first_row_count), (
            f"snapshot {snapshot} had {EVENT_COUNT} events and now answers {event_count}; its two export parts have "
            f"{first_row_count} and {second_row_count} rows"
        )


def run_json_command(cluster, *arguments):
    process = cluster.run_command(*arguments, "--format", "json")
    assert process.returncode == 0 and "warning" not in process.stderr, process.stderr
    return json.loads(process.stdout)


def test_shared_query_includes_finished_load():
    """A shared query includes a finished load.

    Steps, on one node with default settings and no fault:
    1. Load 4 million generated events.
    2. A first client, such as a dashboard, starts a query that takes several seconds.
    """
    history_event_count = 4_000_000
    query = {
        "type": "attribution",
        "conversion": {},
        "touches": [{}],
        "breakdown": ["campaign"],
        "limit": 1,
        "models": ["linear", "time_decay", "position_based", "shapley"],
    }
    with Cluster(node_count=1, thread_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        input_directory = cluster.directory / "events"
        process = cluster.run_command("generate", input_directory, "--events", history_event_count)
        assert process.returncode == 0, process.stderr
        run_json_command(cluster, "load", "ads", input_directory)
        new_file = cluster.write_file(
            "new.csv", "user_id,timestamp,event_type\nnew-user,2026-11-02T10:00:00Z,purchase\n"
        )

        first_query = executor.submit(run_json_command, cluster, "query", "ads", json.dumps(query))
        wait_until(lambda: cluster.request("GET", "/v1/queries")[1]["queries"], 30, "the first query to start")
        load_sequence = run_json_command(cluster, "load", "ads", new_file)["sequence"]
        assert not first_query.done(), "the first query ended before the load did"
        answer = run_json_command(cluster, "query", "ads", json.dumps(query))

        expected_count = first_query.result()["total"]["conversions"] + 1
        assert answer["total"]["conversions"] == expected_count, (
            f"after the load with sequence {load_sequence} returned, a query has snapshot {answer['snapshot']} and "
            f"{answer['total']['conversions']} conversions, expected {expected_count}"
        )


@pytest.mark.extended
def test_shared_query_returns_no_older_snapshot():
    """A shared query returns no older snapshot.

    Steps, with default settings, no fault, and every request sent to one node:
    1. A dashboard repeats one query, which takes some hundreds of milliseconds.
    2. `userseq ingest` adds an event, and returns once it is visible.
    3. An export from that node names the new snapshot in Userseq-Snapshot.
    4. The dashboard's query is sent once more.
    """
    attempt_count = 20
    query = {"type": "paths", "anchor": {}, "depth": 16, "collapse_repeats": False, "limit": 10}
    with Cluster(node_count=3, thread_count=1) as cluster:
        environment = {"USERSEQ_URL": cluster.urls[0]}
        data_path = cluster.directory / "events"
        cluster.run_command("generate", "--events", "6e6", "--events-per-user", "20", data_path, check=True)
        cluster.run_command("load", "ads", data_path, check=True)

        is_stopping = threading.Event()

        def refresh_dashboard():
            while not is_stopping.is_set():
                cluster.query("ads", query)

        dashboard = threading.Thread(target=refresh_dashboard)
        dashboard.start()
        try:
            for attempt in range(attempt_count):
                path = cluster.write_file(
                    "batch.csv", f"user_id,timestamp,event_type\nnew-{attempt},2001-01-01T00:00:00Z,click\n"
                )
                cluster.run_command("ingest", "ads", path, environment=environment, check=True)
                with HTTP_OPENER.open(f"{cluster.urls[0]}/v1/datasets/ads/export?format=csv&to=2002-01-01") as response:
                    exported_snapshot = int(response.headers["Userseq-Snapshot"])
                status, answer = cluster.query("ads", query)
                assert status == 200, answer
                assert answer["snapshot"] >= exported_snapshot, (
                    f"attempt {attempt}: the node returned snapshot {exported_snapshot} for an export after the ingest, and then {answer['snapshot']} for a query"
                )
        finally:
            is_stopping.set()
            dashboard.join()


def send_event(cluster, timestamp, event_type):
    body = f"user_id,timestamp,event_type\n1,{timestamp},{event_type}\n"
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply
    return reply["sequence"]


def run_attempt(cluster, event_type):
    sequence = send_event(cluster, "2026-01-01T00:00:00Z", "setup")
    query = {"type": "count", "events": {"event": event_type}, "to": "now", "min_snapshot": sequence + 1, "cache": True}
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(cluster.query, "ads", query)]
        time.sleep(1)
        timestamp = datetime.now(UTC).isoformat()
        time.sleep(1)
        futures.append(executor.submit(cluster.query, "ads", query))
        time.sleep(0.5)
        assert send_event(cluster, timestamp, event_type) == sequence + 1
    counts = [future.result()[1]["rows"][0]["events"] for future in futures]
    assert counts == [0, 1], f"the queries before and after the event's timestamp count {counts}, expected [0, 1]"


def test_shared_query_uses_its_own_arrival_time():
    """A shared query uses its own arrival time.

    Steps, without a fault: send a count with `"to": "now"` that waits for the next commit with `min_snapshot`. Send the
    same text 2 s later. Then commit one event whose timestamp lies between the two arrivals.
    """
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        for index in range(3):
            run_attempt(cluster, f"click{index}")


def commit_event(cluster, user_id):
    body = f"user_id,timestamp,event_type\n{user_id},1790000000,click\n"
    return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[1]["sequence"]


def test_snapshot_does_not_override_min_snapshot(cluster):
    """`snapshot` does not override `min_snapshot`.

    Steps: commit an event and note the snapshot of a query. Commit another, and query with that `snapshot` and with the
    second commit as `min_snapshot`.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
    snapshot = cluster.query("ads", {"type": "count", "min_snapshot": commit_event(cluster, "ana")})[1]["snapshot"]
    query = {"type": "count", "min_snapshot": commit_event(cluster, "ben")}
    status, answer = cluster.query("ads", {**query, "snapshot": snapshot})
    assert status == 400 or answer["snapshot"] >= query["min_snapshot"], (
        f"min_snapshot {query['min_snapshot']} was answered at snapshot {answer.get('snapshot')}"
    )
