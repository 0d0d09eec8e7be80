"""A live row that arrives during the commit of a load counts as if it followed the commit, also beside a stored copy."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster

CSV_HEADERS = {"Content-Type": "text/csv"}
EVENT_COUNT = 100
ROUND_COUNT = 25


def format_rows(*names):
    return f"user_id,timestamp,event_type,{','.join(names)}\n" + "".join(
        f"user-{index},2026-11-02T10:00:00Z,click,{','.join(f'{name}-{index}' for name in names)}\n"
        for index in range(EVENT_COUNT)
    )


def send_checked(cluster, method, path, body=None, headers=None):
    status, reply = cluster.request(method, path, body, headers)
    assert status == 200, (method, path, reply)
    return reply


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_batch_during_commit_of_backfill_stores_event_id_once(has_trigger):
    """Steps: a dataset has a key and `append`, and events with only the key. A load gives them an `event_id`. A batch
    has only those ids: with the trigger during the commit, and otherwise before or after it.
    """
    with Cluster(3) as cluster, ThreadPoolExecutor(1) as executor:
        for round_index in range(ROUND_COUNT if has_trigger else 2):
            name = f"ads-{round_index}"
            path = f"/v1/datasets/{name}"
            identity = {"key": ["auction_id"], "append": True}
            send_checked(cluster, "PUT", path, {"properties": {"auction_id": "string"}, "identity": identity})
            send_checked(cluster, "POST", f"{path}/events", format_rows("auction_id"), CSV_HEADERS)
            load_path = f"{path}/loads/{send_checked(cluster, 'POST', f'{path}/loads')['load_id']}"
            rows = format_rows("auction_id", "event_id")
            send_checked(cluster, "PUT", f"{load_path}/parts/0/attempts/1/slices/0", rows, CSV_HEADERS)
            part = {"attempt": 1, "slice_count": 1, "event_count": EVENT_COUNT}
            send_checked(cluster, "PUT", f"{load_path}/parts/0", part)
            batch_request = ("POST", f"{path}/events", format_rows("event_id"), CSV_HEADERS)
            commit_request = ("POST", f"{load_path}/commit")
            if has_trigger:
                commit = executor.submit(cluster.request, *commit_request)
                time.sleep(0.02 * round_index)
                batch_outcome, load_outcome = cluster.request(*batch_request), commit.result()
            elif round_index == 0:
                batch_outcome, load_outcome = cluster.request(*batch_request), cluster.request(*commit_request)
            else:
                load_outcome, batch_outcome = cluster.request(*commit_request), cluster.request(*batch_request)
            assert batch_outcome[0] == 200 and load_outcome[0] in (200, 409), (batch_outcome, load_outcome)
            if load_outcome[0] == 409:
                continue
            sequence = max(batch_outcome[1]["sequence"], load_outcome[1]["sequence"])
            actual_count = cluster.query(name, {"type": "count", "min_snapshot": sequence})[1]["rows"][0]["events"]
            if actual_count != EVENT_COUNT:
                pytest.fail(f"round {round_index}: expected {EVENT_COUNT} events or a refusal, actual {actual_count}")
