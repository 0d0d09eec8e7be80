"""One event that two concurrent writes spell differently counts once."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, wait_until
from support.tcp_proxy import TcpProxy

PATH = "/v1/datasets/ads"
KEYED_DEFINITION = {"properties": {"order": "integer", "shipped": "string"}, "identity": {"key": ["order"]}}


def time_batch(cluster, check_in, timestamp):
    events = [
        {"user_id": f"u{index}", "timestamp": timestamp, "event_type": "book", "check_in": check_in}
        for index in range(500)
    ]
    started_at = time.monotonic()
    body = "\n".join(map(json.dumps, events))
    status, reply = cluster.request(
        "POST", "/v1/datasets/ads/events", body, {"Content-Type": "application/x-ndjson"}, timeout=150
    )
    assert status == 200, reply
    return time.monotonic() - started_at


def test_batch_with_date_does_not_wait_for_paused_node():
    """A batch with a date does not wait for a paused node.

    Steps: six nodes, and a dataset with the `string` property `check_in`. Each node but the first is paused in turn,
    and the first gets a batch of 500 new events without an `event_id`, whose `check_in` is `2026-03-01`. A batch
    without a date, sent at the same time, is the reference for the time of a commit.
    """
    with Cluster(6) as cluster, ThreadPoolExecutor() as executor:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"check_in": "string"}})[0] == 200
        time_batch(cluster, "monday", 1790000000)
        time.sleep(2)
        for index in range(5, 0, -1):
            cluster.signal_node(index, signal.SIGSTOP)
            reference = executor.submit(time_batch, cluster, "sunday", 1790000100 + index)
            seconds = time_batch(cluster, "2026-03-01", 1790000200 + index)
            reference_seconds = reference.result()
            cluster.signal_node(index, signal.SIGCONT)
            assert seconds < reference_seconds + 3, (
                f"with node {index} paused, the batch took {seconds:.2f} s, and one without a date {reference_seconds:.2f} s"
            )
            time.sleep(2)


@pytest.mark.extended
def test_two_spellings_count_once_during_leader_change():
    """Two spellings count once during a leader change.

    Steps: kill the leader of three nodes. For each of 20 users, post a row with a declared key to both other nodes
    simultaneously, with `2026-03-01 02:00:00+01:00` and with `2026-03-01T01:00:00Z`.
    """
    user_count = 20
    spellings = ["2026-03-01 02:00:00+01:00", "2026-03-01T01:00:00Z"]
    with Cluster(3) as cluster, ThreadPoolExecutor(2 * user_count) as executor:

        def list_nodes():
            return cluster.request("GET", "/v1/cluster")[1]["nodes"]

        def send_row(user_id, index, value):
            body = f"user_id,timestamp,event_type,order,shipped\n{user_id},2026-11-01,buy,7,{value}\n"
            status, reply = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"}, index=index)
            assert status == 200, reply
            return reply["sequence"]

        wait_until(lambda: all(node["voter"] for node in list_nodes()), 30, "three voters")
        for index in range(3):
            assert cluster.request("PUT", PATH, KEYED_DEFINITION, index=index)[0] == 200
        leader_index = next(cluster.urls.index(node["url"].rstrip("/")) for node in list_nodes() if node["leader"])
        targets = list(zip((index for index in range(3) if index != leader_index), spellings))
        cluster.kill_nodes(leader_index)
        futures = [[executor.submit(send_row, user_id, *target) for target in targets] for user_id in range(user_count)]
        sequence = max(future.result() for pair in futures for future in pair)
        assert count_events(cluster, sequence, targets[0][0]) == user_count


def test_batch_during_load_commit_counts_once():
    """A batch during a load commit counts once.

    Steps: stage a row with `2026-03-01 02:00:00+01:00`. Commit the load, and up to 30 ms later post the row with
    `2026-03-01T01:00:00Z`.
    """
    with Cluster(1) as cluster, ThreadPoolExecutor(2) as executor:

        def send_row(method, path, user_id, value):
            body = f"user_id,timestamp,event_type,shipped\n{user_id},2026-11-01,buy,{value}\n"
            return cluster.request(method, path, body, {"Content-Type": "text/csv"})[0]

        for user_id, delay_seconds in enumerate([0, 0.002, 0.005, 0.015, 0.03]):
            path = f"{PATH}{user_id}"
            assert cluster.request("PUT", path, {"properties": {"shipped": "string"}})[0] == 200
            load_path = f"{path}/loads/{cluster.request('POST', f'{path}/loads', {})[1]['load_id']}"
            slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
            assert send_row("PUT", slice_path, user_id, "2026-03-01 02:00:00+01:00") == 200
            part = {"attempt": 1, "slice_count": 1, "event_count": 1}
            assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
            commit = executor.submit(cluster.request, "POST", f"{load_path}/commit", {})
            time.sleep(delay_seconds)
            batch = executor.submit(send_row, "POST", f"{path}/events", user_id, "2026-03-01T01:00:00Z")
            statuses = [commit.result()[0], batch.result()]
            assert statuses != [200, 200], f"both writes of user {user_id} were committed"
            assert statuses in ([200, 409], [409, 200]), statuses


def test_concurrent_spellings_count_once(cluster):
    """Concurrent spellings count once.

    Steps: stage a row whose property is `2026-03-01 02:00:00+01:00` in a load. Post the row with `2026-03-01T01:00:00Z`
    as a live batch. Commit the load.
    """

    def send_row(method, path, value):
        body = f"user_id,timestamp,event_type,shipped\nana,2026-11-01,buy,{value}\n"
        status, reply = cluster.request(method, path, body, {"Content-Type": "text/csv"})
        assert status == 200, reply
        return status == 200

    assert cluster.request("PUT", PATH, {"properties": {"shipped": "string"}})[0] == 200
    load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
    if send_row("PUT", f"{load_path}/parts/0/attempts/1/slices/0", "2026-03-01 02:00:00+01:00"):
        send_row("POST", f"{PATH}/events", "2026-03-01T01:00:00Z")
        part = {"attempt": 1, "slice_count": 1, "event_count": 1}
        assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
        status, reply = cluster.request("POST", f"{load_path}/commit", {})
        assert status in (200, 400, 409), reply
    snapshot = cluster.request("GET", f"{PATH}/tables")[1]["snapshot"]
    event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
    assert event_count == 1, f"the dataset has {event_count} events, expected 1"


ROW = "1,1793520000,buy,NULL\n"


def test_open_load_with_null_word_counts_once():
    """An open load with a null word counts once.

    Steps: the property `region` has no type yet. Stage a row without an `event_id` whose `region` is `NULL`. Send the
    same CSV row as a live batch, beside another row with `EU`. Commit the load.
    """
    dataset_path = "/v1/datasets/ads"
    header = "user_id,timestamp,event_type,region\n"
    with Cluster(1) as cluster:
        cluster.run_command("load", "ads", cluster.write_file("first.csv", header + "2,1783520000,view,\n"), check=True)

        def send_batch():
            body, headers = header + ROW + "3,1793520000,view,EU\n", {"Content-Type": "text/csv"}
            status, reply = cluster.request("POST", f"{dataset_path}/events", body, headers)
            assert status == 200, reply

        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        path = cluster.write_file("night.csv", header + ROW)
        cluster.run_command("load-add", "ads", "--load", "night", "--part", 0, path, check=True)
        send_batch()
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 1)
        snapshot = cluster.request("GET", f"{dataset_path}/tables")[1]["snapshot"]
        rows = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"]
        event_count = sum(row["events"] for row in rows)
        assert event_count == 3, f"expected 3 events, got {event_count}"


def test_open_load_with_another_reading_counts_once(cluster):
    """An open load with another reading counts once.

    Steps: stage a row without an id whose `price` is `1.250`. Post the row with `1250` as a live batch. Commit the
    load.
    """

    def send_rows(method, path, price):
        body = f"user_id,timestamp,event_type,price\nana,2026-11-01,buy,{price}\nbo,2026-11-01,buy,0.5\n"
        status, reply = cluster.request(method, path, body, {"Content-Type": "text/csv"})
        assert status == 200, reply
        return status == 200

    assert cluster.request("PUT", PATH, {"properties": {"price": "decimal"}})[0] == 200
    load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
    if send_rows("PUT", f"{load_path}/parts/0/attempts/1/slices/0", "1.250"):
        assert send_rows("POST", f"{PATH}/events", "1250")
        part = {"attempt": 1, "slice_count": 1, "event_count": 2}
        assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
        status, reply = cluster.request("POST", f"{load_path}/commit", {})
        assert status != 200, f"the load was committed: {reply}"
        assert status == 409, reply


def test_open_load_with_another_user_id_spelling_counts_once(cluster):
    """An open load with another `user_id` spelling counts once.

    Steps: stage a row whose `user_id` is `101.0`, which is read as `101`. Post the row with the text `"101.0"`. Commit
    the load.
    """

    def send_rows(method, path, user_id):
        body = f"timestamp,event_type,user_id\n2026-11-01,buy,{user_id}\n"
        status, reply = cluster.request(method, path, body, {"Content-Type": "text/csv"})
        assert status == 200, reply
        return status == 200

    assert cluster.request("PUT", PATH, {})[0] == 200
    load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
    if send_rows("PUT", f"{load_path}/parts/0/attempts/1/slices/0", "101.0"):
        assert send_rows("POST", f"{PATH}/events", '"101.0"')
        part = {"attempt": 1, "slice_count": 1, "event_count": 1}
        status, reply = cluster.request("PUT", f"{load_path}/parts/0", part)
        if status == 200:
            status, reply = cluster.request("POST", f"{load_path}/commit", {})
        assert status == 409, reply


def test_prepared_load_with_another_reading_counts_once(cluster):
    """A prepared load with another reading counts once.

    Steps: stage a row without an id whose `price` is `1.250`, and two rows that conflict, so that the first commit is
    refused once the load is prepared. Post the row with `1250` as a live batch. Commit the load with `keep-first`.
    """

    def send_rows(method, path, rows):
        body = "timestamp,event_type,user_id,event_id,price\n" + "".join(f"2026-11-01,buy,{row}\n" for row in rows)
        assert cluster.request(method, path, body, {"Content-Type": "text/csv"})[0] == 200

    assert cluster.request("PUT", PATH, {"properties": {"price": "decimal"}})[0] == 200
    load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
    send_rows("PUT", f"{load_path}/parts/0/attempts/1/slices/0", ["ana,,1.250", "bo,7,0.5", "bo,7,0.6"])
    part = {"attempt": 1, "slice_count": 1, "event_count": 3}
    assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
    assert cluster.request("POST", f"{load_path}/commit", {})[0] == 409
    send_rows("POST", f"{PATH}/events", ["ana,,1250"])
    status, reply = cluster.request("POST", f"{load_path}/commit?on_conflict=keep-first", {})
    assert status != 200, f"the load was committed: {reply}"
    assert status == 409, reply


def send_event(cluster, user_id, shipped):
    event = {
        "user_id": user_id,
        "timestamp": "2026-02-01T09:00:00Z",
        "event_type": "order",
        "order": 7,
        "shipped": shipped,
    }
    return cluster.request(
        "POST", "/v1/datasets/ads/events", json.dumps(event), {"Content-Type": "application/x-ndjson"}
    )


def count_events(cluster, sequence, index=0):
    query = {"type": "count", "min_snapshot": sequence}
    return cluster.request("POST", f"{PATH}/query", query, index=index)[1]["rows"][0]["events"]


def test_acknowledged_batch_that_is_not_visible_yet_counts_once():
    """An acknowledged batch that is not visible yet counts once.

    Steps: a live batch has one event with a declared key, whose `shipped` is `2026-03-01T10:00:00Z`. After its
    200, the same node gets the same row with the spelling `2026-03-01 10:00:00`. This is repeated for ten users.
    """
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", KEYED_DEFINITION)[0] == 200
        for index in range(10):
            sequence = send_event(cluster, f"u{index}", "2026-03-01T10:00:00Z")[1]["sequence"]
            status, reply = send_event(cluster, f"u{index}", "2026-03-01 10:00:00")
            sequence = reply["sequence"] if status == 200 else sequence
        event_count = count_events(cluster, sequence)
        assert event_count == 10, f"10 events are stored as {event_count}"


def ingest_row(cluster, url, separator):
    path = cluster.write_file(f"{separator}.csv", "user_id,timestamp,event_type,price\nana,2026-11-01,buy,1.250\n")
    result = cluster.run_command("ingest", "ads", path, "--decimal-separator", separator, "--url", url)
    assert result.returncode == 0 or "decimal_separator" in result.stderr, result.stderr
    return result


class DelayingProxy(TcpProxy):
    def __init__(self, cluster):
        super().__init__(cluster.urls[0])
        self.cluster, self.concurrent_result = cluster, None

    def forward_request(self, chunk, node):
        if chunk.startswith(b"POST ") and b"/commit" in chunk.partition(b"\r\n")[0] and self.concurrent_result is None:
            self.concurrent_result = ingest_row(self.cluster, self.cluster.urls[0], "comma")
        node.sendall(chunk)


def test_simultaneous_ingests_count_once():
    """Simultaneous ingests count once.

    Steps: ingest a row whose `price` is `1.250` twice, once with each decimal separator. A proxy delays the commit of
    the first command until the second has ended.
    """
    with Cluster(1) as cluster, DelayingProxy(cluster) as proxy:
        cluster.run_command("dataset", "put", "ads", "price=decimal", check=True)
        result = ingest_row(cluster, proxy.url, "point")
        proxy.concurrent_result.check_returncode()
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        assert event_count == 1, f"the dataset has {event_count} events, expected 1; exit code {result.returncode}"


ROW_COUNT = 100
LOADS_PATH = "/v1/datasets/ads/loads"
HEADER = "user_id,timestamp,event_type,received_at\n"


def stage_load(cluster, pair_index, spelling):
    path = f"{LOADS_PATH}/{cluster.request('POST', LOADS_PATH)[1]['load_id']}"
    body = HEADER + "".join(f"{user_id},{1793520000 + pair_index},view,{spelling}\n" for user_id in range(ROW_COUNT))
    assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", body, {"Content-Type": "text/csv"})[0] == 200
    part = {"attempt": 1, "slice_count": 1, "event_count": ROW_COUNT}
    assert cluster.request("PUT", f"{path}/parts/0", part)[0] == 200
    return path


@pytest.mark.extended
def test_dozens_of_simultaneous_loads_count_once():
    """Dozens of simultaneous loads count once.

    Steps: stage 32 pairs of small loads on a healthy cluster. The loads of a pair have the same 100 rows without an
    `event_id`, with two spellings of a time. Commit all of them at once.
    """
    pair_count = 32
    spellings = ["2026-11-01T08:00:00Z", "2026-11-01 08:00:00+00:00"]
    with Cluster(3) as cluster:
        first_path = cluster.write_file("first.csv", HEADER + "0,1783520000,view,x\n")
        cluster.run_command("load", "ads", first_path, check=True)
        paths = [stage_load(cluster, index, spelling) for index in range(pair_count) for spelling in spellings]
        with ThreadPoolExecutor(len(paths)) as executor:
            replies = list(executor.map(lambda path: cluster.request("POST", f"{path}/commit", timeout=60), paths))
        sequences = [body["sequence"] for status, body in replies if status == 200]
        rows = cluster.query("ads", {"type": "count", "min_snapshot": max(sequences)})[1]["rows"]
        event_count, expected_count = sum(row["events"] for row in rows), 1 + pair_count * ROW_COUNT
        assert event_count == expected_count, (
            f"{len(sequences)} of {len(paths)} loads committed; expected {expected_count} events, got {event_count}"
        )


def test_simultaneous_spellings_of_time_count_once():
    """Simultaneous spellings of a time count once.

    Steps: post a row with `2026-03-01 02:00:00+01:00` and with `2026-03-01T01:00:00Z` as two simultaneous batches, for
    100 users. The dataset has a declared key.
    """
    with Cluster(1) as cluster, ThreadPoolExecutor(2) as executor:

        def send_row(user_id, value):
            body = f"user_id,timestamp,event_type,order,shipped\n{user_id},2026-11-01,buy,7,{value}\n"
            return cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]

        assert cluster.request("PUT", PATH, KEYED_DEFINITION)[0] == 200
        for user_id in range(100):
            values = ["2026-03-01 02:00:00+01:00", "2026-03-01T01:00:00Z"]
            sequence = max(executor.map(send_row, [user_id] * 2, values))
        assert count_events(cluster, sequence) == 100
