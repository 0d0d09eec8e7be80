"""The repeat of a CSV slice leaves replicas with different events, so one snapshot has several answers.

Steps: `country` is `unknown`. While one node is down, stage a slice whose countries are `NULL`, and then one with `de`, which makes
the property a string. Restart the node, and repeat the first request unchanged, as after a lost reply. Commit, and query one
snapshot with all nodes and with one down. With --control, the request is not repeated.

Got: the number of events with the string `NULL` depends on the replicas that answer.
Expected: one answer.

Cause: `add_slice` (crates/server/src/http/loads.rs) parses each copy with the current schema, so one address gets two contents.
`Selection::new` (crates/cluster/src/load/staged/selection.rs) takes each node's first copy, and the commit compares only row counts.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"
PARTS = [[f"user-{index},2026-11-01,click,NULL\n" for index in range(100)], ["ana,2026-11-01,click,de\n"]]


def stage_slice(cluster, load_path, part):
    body = "user_id,timestamp,event_type,country\n" + "".join(PARTS[part])
    path = f"{load_path}/parts/{part}/attempts/1/slices/0"
    wait_until(lambda: cluster.request("PUT", path, body, {"Content-Type": "text/csv"})[0] == 200, 30, "the slice")


def restart_node(cluster, index):
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", f"{PATH}?require_quorum=true", index=index)[0] == 200, 30, "the restart")
    time.sleep(1)


def count_countries(cluster, snapshot, index):
    query = {"type": "count", "breakdown": ["country"], "snapshot": snapshot, "cache": False}
    status, reply = cluster.query("ads", query, index=index)
    return status == 200 and json.dumps([[row["group"][0], row["events"]] for row in reply["rows"]])


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"country": "unknown"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', PATH + '/loads', {})[1]['load_id']}"
        cluster.kill_nodes(2)
        for part in (0, 1):
            stage_slice(cluster, load_path, part)
        restart_node(cluster, 2)
        if not IS_CONTROL:
            stage_slice(cluster, load_path, 0)
        for part, rows in enumerate(PARTS):
            body = {"attempt": 1, "slice_count": 1, "event_count": len(rows)}
            assert cluster.request("PUT", f"{load_path}/parts/{part}", body)[0] == 200
        snapshot = cluster.request("POST", f"{load_path}/commit")[1]["sequence"]
        answers = {wait_until(lambda: count_countries(cluster, snapshot, 0), 30, "an answer")}
        for index in (2, 1):
            cluster.kill_nodes(index)
            answers.add(wait_until(lambda: count_countries(cluster, snapshot, 0), 30, "an answer"))
            restart_node(cluster, index)
        check(len(answers) == 1, f"snapshot {snapshot} has the answers {sorted(answers)}")


run_case(case)
