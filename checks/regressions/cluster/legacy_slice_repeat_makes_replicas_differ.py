"""The repeat of a CSV slice that release 0.3.0 staged leaves replicas with different events.

Steps: those of `repeated_slice_makes_replicas_differ`, but release 0.3.0 (USERSEQ_RELEASED_BIN) stages the first copies, and the
cluster is upgraded before the repeat. With --control, the part is sent again as a new attempt.

Got: the number of events with the string `NULL` depends on the replicas that answer.
Expected: one answer.

Cause: the catalog has no `SliceRecord` (crates/catalog/src/state/load_inputs.rs) of a slice that an earlier release staged.
"""

import json

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

PATH = "/v1/datasets/ads"
PARTS = [[f"user-{index},2026-11-01,click,NULL\n" for index in range(100)], ["ana,2026-11-01,click,de\n"]]


def stage_slice(cluster, load_path, part, attempt):
    body = "user_id,timestamp,event_type,country\n" + "".join(PARTS[part])
    path = f"{load_path}/parts/{part}/attempts/{attempt}/slices/0"
    wait_until(lambda: cluster.request("PUT", path, body, {"Content-Type": "text/csv"})[0] == 200, 30, "the slice")


def wait_for_node(cluster, index):
    wait_until(lambda: cluster.request("GET", f"{PATH}?require_quorum=true", index=index)[0] == 200, 30, "the node")


def count_countries(cluster, snapshot):
    query = {"type": "count", "breakdown": ["country"], "snapshot": snapshot, "cache": False}
    status, reply = cluster.query("ads", query)
    return status == 200 and json.dumps([[row["group"][0], row["events"]] for row in reply["rows"]])


def case():
    with Cluster(binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"country": "unknown"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', PATH + '/loads', {})[1]['load_id']}"
        cluster.kill_nodes(2)
        for part in (0, 1):
            stage_slice(cluster, load_path, part, 1)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_for_node(cluster, 2)
        attempts = [2 if IS_CONTROL else 1, 1]
        stage_slice(cluster, load_path, 0, attempts[0])
        for part, rows in enumerate(PARTS):
            body = {"attempt": attempts[part], "slice_count": 1, "event_count": len(rows)}
            assert cluster.request("PUT", f"{load_path}/parts/{part}", body)[0] == 200
        snapshot = cluster.request("POST", f"{load_path}/commit")[1]["sequence"]
        answers = {wait_until(lambda: count_countries(cluster, snapshot), 30, "an answer")}
        for index in (2, 1):
            cluster.kill_nodes(index)
            answers.add(wait_until(lambda: count_countries(cluster, snapshot), 30, "an answer"))
            cluster.restart_nodes(index)
            wait_for_node(cluster, index)
        check(len(answers) == 1, f"snapshot {snapshot} has the answers {sorted(answers)}")


run_case(case)
