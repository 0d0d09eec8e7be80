"""Precision, overflow and the widening of integers to decimals."""

import decimal
import json
import operator
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pyarrow.parquet as pq
import pytest
from userseq import Client, RequestError

from support.harness import Cluster

BATCH_EVENT_COUNT = 200
PATH = "/v1/datasets/ads"


def test_unsigned_64_bit_ids_can_be_erased_and_looked_up():
    """Unsigned 64-bit ids can be erased and looked up.

    Steps: load a frame whose `user_id` is uint64, with an id above 2^63. Ask for that user's timeline, and pass the
    column to `erase_users`. Load a frame with such a property into a new dataset.
    """
    user_id = 2**63 + 5
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        ids = pa.array([user_id], pa.uint64())
        table = pa.table({"user_id": ids, "timestamp": ["2026-11-01"], "event_type": ["click"], "auction": ids})
        pyarrow.parquet.write_table(table, cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
        requests = {
            "timeline": lambda: client.query("ads", {"type": "timeline", "user_id": user_id}),
            "erase_users": lambda: client.erase_users("ads", ids),
            "load": lambda: client.load("copy", table),
        }
        problems = []
        for name, send_request in requests.items():
            try:
                send_request()
            except RequestError as error:
                problems.append(f"{name}: {error}")
        assert not problems, "; ".join(problems)


def test_decimal_sum_is_exact_or_refused():
    """A decimal sum is exact or refused.

    Steps: 19 million events with the value 2^63 - 1 in a property that is then widened to `decimal`; `count` with
    `sum`.
    """
    event_count = 19_000_000
    value = 2**63 - 1
    indexes = np.arange(event_count)
    with Cluster() as cluster:
        pq.write_table(
            pa.table(
                {
                    "user_id": indexes % 100_000,
                    "timestamp": 1_790_000_000 + indexes // 100_000,
                    "event_type": pa.DictionaryArray.from_arrays(np.zeros(event_count, np.int8), ["click"]),
                    "amount": np.full(event_count, value),
                }
            ),
            cluster.directory / "events.parquet",
        )
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet", timeout=300)
        cluster.run_checked_command("dataset", "put", "ads", "amount=decimal")
        status, body = cluster.query("ads", {"type": "count", "sum": "amount"})
        assert status == 413 or status == 200 and body["rows"][0]["sum"] == value * event_count, (
            f"expected {value * event_count} or 413, got {status} {body.get('rows', body)}"
        )


REVENUE = 5
SLOW_QUERY_COUNT = 24
SLOW_QUERY = {
    "type": "attribution",
    "conversion": {},
    "touches": [{}],
    "breakdown": ["campaign"],
    "limit": 1,
    "models": ["linear", "time_decay", "position_based"],
    "cache": False,
    "timeout": "5s",
}
SUM_QUERY = {"type": "count", "events": {"event": "purchase"}, "sum": "revenue", "cache": False}
FILTER_QUERY = {
    "type": "count",
    "cache": False,
    "events": {"event": "purchase", "where": [{"property": "revenue", "op": "gt", "value": 100}]},
}


def send_events(cluster, dataset_name, rows):
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})
    assert status in (200, 429), (status, reply)
    return status == 200


def feed_purchases(cluster, dataset_name, stop_event):
    for batch_index in range(1000):
        send_events(
            cluster,
            dataset_name,
            [
                f"{user_id},2026-11-01T10:00:00Z,purchase,{batch_index},{REVENUE}"
                for user_id in range(BATCH_EVENT_COUNT)
            ],
        )
        if stop_event.wait(0.2):
            return


def query_during_widening(cluster, dataset_name):
    """Return the number of answers, and a description of each wrong one."""
    status, reply = cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})
    assert status == 200, reply
    stop_event = threading.Event()
    with ThreadPoolExecutor(100) as executor:
        feed = executor.submit(feed_purchases, cluster, dataset_name, stop_event)
        try:
            time.sleep(3)
            for _ in range(SLOW_QUERY_COUNT):
                executor.submit(cluster.query, "history", SLOW_QUERY, timeout=90)
            time.sleep(0.2)
            probes = [
                (query, executor.submit(cluster.query, dataset_name, query, timeout=90))
                for query in (SUM_QUERY, FILTER_QUERY) * 2
            ]
            time.sleep(0.2)
            assert send_events(cluster, dataset_name, [f"0,2026-11-01T11:00:00Z,refund,1,{0.5}"])
            replies = [(query, *probe.result()) for query, probe in probes]
        finally:
            stop_event.set()
        feed.result()
    answer_count, errors = 0, []
    for query, status, answer in replies:
        if status != 200:
            print(f"status {status}: {answer}")
            continue
        answer_count += 1
        row, wait_seconds = answer["rows"][0], answer["stats"]["critical_path"]["admission_seconds"]
        print(f"snapshot {answer['snapshot']}, admitted after {wait_seconds:.1f} s: {row}")
        if query is SUM_QUERY and row["sum"] != REVENUE * row["events"]:
            errors.append(f"{row['events']} purchases have the sum {row['sum']}, expected {REVENUE * row['events']}")
        if query is FILTER_QUERY and row["events"] != 0:
            errors.append(f"{row['events']} purchases have revenue > 100, expected 0")
    return answer_count, errors


@pytest.mark.extended
def test_queued_query_reads_widened_integers_correctly():
    """A queued query reads widened integers correctly.

    Steps, on one node with default settings and no fault:
    1. A live feed sends purchases with `revenue` 5. The property has the type integer.
    2. A burst of slow queries on another dataset fills the 16 admission slots, so that later queries wait up to 5 s.
    3. Clients ask for the count and the sum of `revenue` of the purchases, and for the purchases with `revenue` above
       100.
    4. While those queries wait, one refund with `revenue` 0.5 arrives, which widens the property to decimal.
    """
    with Cluster(node_count=1, thread_count=1) as cluster:
        input_directory = cluster.directory / "history"
        for arguments in (["generate", input_directory, "--events", "2e6"], ["load", "history", input_directory]):
            process = cluster.run_command(*arguments)
            assert process.returncode == 0, process.stderr
        total_answer_count = 0
        for attempt_index in range(3):
            answer_count, errors = query_during_widening(cluster, f"shop{attempt_index}")
            assert not errors, "; ".join(errors)
            total_answer_count += answer_count
        assert total_answer_count > 0, "no probe query was answered"


BODY = """user_id,timestamp,event_type,cost
ana,2025-01-01T00:00:00Z,click,0
ben,2025-01-01T23:59:59.999999Z,click,1
"""


def test_bound_beyond_stored_precision_is_exact_or_refused(cluster):
    """A bound beyond the stored precision is exact or refused.

    Steps: commit two events, with the costs 0 and 1, at 00:00:00 and 23:59:59.999999. Count with `cost >= 1e-15`, and
    up to `23:59:59.999999999` (Java's `LocalTime.MAX`). Then delete the events with `cost >= 1e-15`.
    """
    assert cluster.request("PUT", PATH, {"properties": {"cost": "decimal"}})[0] == 200
    sequence = cluster.request("POST", f"{PATH}/events", BODY, {"Content-Type": "text/csv"})[1]["sequence"]
    failures = []

    def compare_count(description, fields, expected_count):
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence, **fields})
        if status != 400 and (count := answer["rows"][0]["events"]) != expected_count:
            failures.append(f"{description}: {count} events, expected {expected_count}")

    matcher = {"where": [{"property": "cost", "op": "ge", "value": 1e-15}]}
    compare_count("condition", {"events": matcher}, 1)
    compare_count("range", {"to": "2025-01-01T23:59:59.999999999Z"}, 2)
    status, reply = cluster.request("POST", f"{PATH}/deletions", {"events": matcher})
    if status != 400:
        compare_count("after the deletion", {"min_snapshot": reply["sequence"]}, 1)
    if failures:
        pytest.fail("; ".join(failures))


PURCHASE_VALUE = 1_000_000_000
SECOND_VALUE = -426_000_000
EVENTS_CSV = f"""user_id,timestamp,event_type,campaign,revenue
ana,2026-11-01T00:00:00Z,click,spring,
ana,2026-11-04T00:00:00Z,click,summer,
ana,2026-11-05T00:00:00Z,purchase,,{PURCHASE_VALUE}
ben,2026-11-01T00:00:00Z,click,spring,
ben,2026-11-02T00:00:00Z,purchase,,{SECOND_VALUE}
"""


def test_time_decay_stays_within_its_tolerance_with_refunds(cluster):
    """Time decay stays within its tolerance with refunds.

    Steps, on one node:
    1. A user clicks on the campaigns `spring` and `summer`, 3 days apart, and buys for 1,000,000,000 (1,000 in micros).
    2. Another user clicks on `spring`, and has a conversion with the value -426,000,000, a refund.
    3. Run a `time_decay` attribution by campaign, and compare the value of `spring` with 50-digit arithmetic.
    """
    query = {
        "type": "attribution",
        "conversion": {"event": "purchase"},
        "value": "revenue",
        "touches": [{"event": "click"}],
        "breakdown": ["campaign"],
        "models": ["time_decay"],
        "half_life": "7d",
    }
    decimal.getcontext().prec = 50
    spring_weight, summer_weight = (Decimal(2) ** (Decimal(-age_days) / 7) for age_days in (4, 1))
    expected_value = PURCHASE_VALUE * spring_weight / (spring_weight + summer_weight) + SECOND_VALUE
    process = cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    assert process.returncode == 0, process.stderr
    status, answer = cluster.query("ads", query)
    assert status == 200, answer
    value = Decimal(next(row["value"] for row in answer["rows"] if row["group"] == ["spring"]))
    error, tolerance = abs(value - expected_value), abs(expected_value) * Decimal("1e-9") + Decimal("1e-6")
    assert error <= tolerance, (
        f"spring has {value:.6f}, expected {expected_value:.6f}: error {error:.6f}, tolerance {tolerance:.6f}"
    )


BOUND = 1e-15


def build_matcher(name, bound):
    return {"where": [{"property": "cost", "op": name, "value": bound}]}


def test_tiny_bound_does_not_select_zero(cluster):
    """A tiny bound does not select zero.

    Steps: commit the costs -1, 0 and 1. Count with each comparison against 1e-15 and -1e-15, and then delete `cost >=
    1e-15`.
    """
    costs = [-1, 0, 1]

    def count_events(matcher):
        query = {"type": "count", "min_snapshot": sequence, "events": matcher}
        return cluster.query("ads", query)[1]["rows"][0]["events"]

    assert cluster.request("PUT", PATH, {"properties": {"cost": "decimal"}})[0] == 200
    body = "user_id,timestamp,event_type,cost\n" + "".join(f"ana,2025-01-01,click,{cost}\n" for cost in costs)
    sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
    for name in ["lt", "le", "gt", "ge"]:
        for bound in [-BOUND, BOUND]:
            count = count_events(build_matcher(name, bound))
            expected_count = sum(getattr(operator, name)(cost, bound) for cost in costs)
            assert count == expected_count, f"{name} {bound} matches {count} events, expected {expected_count}"
    for name, text, expected_count in [("ge", "1e-400", 1), ("le", "-1e-400", 1), ("ge", "0e-400", 2)]:
        query = json.dumps({"type": "count", "events": build_matcher(name, None)}).replace("null", text)
        assert cluster.query("ads", query)[1]["rows"][0]["events"] == expected_count, query
    sequence = cluster.request("POST", f"{PATH}/deletions", {"events": build_matcher("ge", BOUND)})[1]["sequence"]
    assert count_events({}) == 2, "the deletion removed the cost 0"


def test_widening_keeps_attribution_of_old_snapshot(cluster):
    """Widening keeps the attribution of an old snapshot.

    Steps: commit clicks and purchases with the integer properties `revenue` and `nanos`; the latter totals 1e18.
    Attribute each at one snapshot, widen both to `decimal`, and repeat the queries at that snapshot.
    """

    def declare_types(property_type):
        properties = {"campaign": "string", "revenue": property_type, "nanos": property_type}
        assert cluster.request("PUT", PATH, {"properties": properties})[0] == 200

    def attribute_value(name):
        query = {
            "type": "attribution",
            "conversion": {"event": "purchase"},
            "touches": [{"event": "click"}],
            "models": ["linear", "time_decay"],
            "breakdown": ["campaign"],
            "value": name,
            "snapshot": snapshot,
        }
        answer = cluster.query("ads", query)[1]
        return answer.get("rows", [answer])

    declare_types("integer")
    body = "user_id,timestamp,event_type,campaign,revenue,nanos\n"
    for user in range(1000):
        body += "".join(f"{user},{1750000000 + day * 86400},click,c{day},,\n" for day in range(7))
        body += f"{user},1751000000,purchase,,10,{10**15}\n"
    sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
    snapshot = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["snapshot"]
    expected = {name: attribute_value(name) for name in ["revenue", "nanos"]}
    declare_types("decimal")
    differences = []
    for name, rows in expected.items():
        pairs = zip(rows, attribute_value(name), strict=False)
        differences += [f"{name}: {before} became {after}" for before, after in pairs if before != after][:1]
    assert not differences, "; ".join(differences)


AUDIENCE_QUERY = {
    "type": "funnel",
    "sample": {"rows": [{"group": []}], "cell": "/users/0", "minus": "/users/1"},
    "steps": [{"event": "click"}, {"event": "purchase", "where": [{"property": "revenue", "op": "gt", "value": 100}]}],
}


def send_user_events(cluster, dataset_name, rows):
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})
    assert status == 200, (status, reply)


def feed_user_purchases(cluster, dataset_name, stop_event):
    for batch_index in range(1000):
        send_user_events(
            cluster,
            dataset_name,
            [f"{user_id},2026-11-01T10:00:00Z,purchase,{batch_index},5" for user_id in range(BATCH_EVENT_COUNT)],
        )
        if stop_event.wait(0.05):
            return


def save_during_widening(cluster, dataset_name, path):
    """Return the number of users in the saved audience, or None if the save failed."""
    assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})[0] == 200
    result = cluster.run_command("load", dataset_name, path)
    assert result.returncode == 0, result.stderr
    stop_event = threading.Event()
    with ThreadPoolExecutor(2) as executor:
        feed = executor.submit(feed_user_purchases, cluster, dataset_name, stop_event)
        try:
            time.sleep(2)
            started_at = time.monotonic()
            save = executor.submit(
                cluster.run_command, "audience", "save", dataset_name, "small_spenders", json.dumps(AUDIENCE_QUERY)
            )
            time.sleep(0.2)
            send_user_events(cluster, dataset_name, [f"0,2026-11-01T11:00:00Z,refund,1,{0.5}"])
            result = save.result()
        finally:
            stop_event.set()
        feed.result()
    print(
        f"the save took {time.monotonic() - started_at:.1f} s and exited with {result.returncode}: {result.stdout} {result.stderr}"
    )
    if result.returncode != 0:
        return None
    status, answer = cluster.query(
        dataset_name,
        {
            "type": "count",
            "user_filters": [{"audience": "small_spenders"}],
            "min_snapshot": json.loads(result.stdout)["sequence"],
        },
    )
    assert status == 200, answer
    return answer["rows"][0]["users"]


@pytest.mark.slow
def test_widening_during_audience_save_stores_right_users():
    """Widening during `audience save` stores the right users.

    Steps, on one node with default settings, no fault and no other query:
    1. Load one click for each of 600,000 users. A live feed sends clicks and purchases with the integer `revenue` 5.
    2. Save the audience of the users who clicked and made no purchase with `revenue` above 100, which is every user.
    3. While that runs, one refund with `revenue` 0.5 arrives.
    """
    user_count = 600_000
    with Cluster(node_count=1, thread_count=1) as cluster:
        rows = "".join(f"{user_id},2026-11-01T09:00:00Z,click\n" for user_id in range(user_count))
        path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type\n" + rows)
        user_counts = []
        for attempt_index in range(3):
            user_counts.append(save_during_widening(cluster, f"shop{attempt_index}", path))
            assert user_counts[-1] in (None, user_count), (
                f"the audience has {user_counts[-1]} users, expected {user_count}"
            )
