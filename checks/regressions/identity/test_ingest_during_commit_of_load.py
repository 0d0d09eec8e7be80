"""Of a file with ids and a contradicting load without ids, one is refused, however close their commits are."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster

HEADER = "user_id,timestamp,event_type,cost,event_id\n"
CLICK_COUNT = 100
ATTEMPT_COUNT = 200


def write_clicks(cluster, cost, has_ids):
    rows = (f"user{index},2026-11-01T10:00:00Z,click,{cost},{str(index) * has_ids}\n" for index in range(CLICK_COUNT))
    return cluster.write_file(f"cost{cost}.csv", HEADER + "".join(rows))


def count_events(cluster, dataset_name):
    status, reply = cluster.query(dataset_name, {"type": "count"})
    assert status == 200, reply
    return sum(row["events"] for row in reply["rows"])


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_contradicting_ingest_beside_load_counts_once(has_trigger):
    """Steps: load clicks without ids, and ingest them with ids and another cost.

    The trigger is that the batch commits between the load's probe and its commit. The delay of `ingest` grows while it
    precedes the load, and shrinks while it follows. Without the trigger, the commands run one after the other, in both orders.
    """
    with Cluster(3) as cluster, ThreadPoolExecutor(1) as executor:
        paths = {"load": write_clicks(cluster, 1, has_ids=False), "ingest": write_clicks(cluster, 2, has_ids=True)}
        delay_seconds = 0.03
        for attempt in range(ATTEMPT_COUNT if has_trigger else 2):
            name = f"ads{attempt}"
            cluster.run_checked_command("dataset", "put", name, "cost=integer")
            first_command, second_command = ["load", "ingest"] if has_trigger or attempt else ["ingest", "load"]
            future = executor.submit(cluster.run_command, first_command, name, paths[first_command])
            time.sleep(delay_seconds) if has_trigger else future.result()
            results = [cluster.run_command(second_command, name, paths[second_command]), future.result()]
            assert all(result.returncode == 0 or "event_id" in result.stderr for result in results), results
            warning = cluster.request("GET", f"/v1/datasets/{name}")[1].get("identity_warning")
            if (event_count := count_events(cluster, name)) != CLICK_COUNT and not warning:
                pytest.fail(f"attempt {attempt}: expected {CLICK_COUNT} events or a warning, actual {event_count}")
            delay_seconds *= 1.2 if results[0].returncode == 0 else 0.8
