"""A refused commit with `?incomplete=true` makes every later answer of the dataset warn of abandoned events.

Steps: finish a part with the wrong `event_count`, commit with `?incomplete=true`, and abort the load. With --control, the commit
lacks the parameter. Then commit a valid load with it.

Got: a permanent warning, although the dataset has no row of the refused load.
Expected: a warning only after the valid load.

Cause: `commit_load` (crates/server/src/http/loads.rs) proposes `InheritLoss` before the commit.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
BODY = "user_id,timestamp,event_type\nana,1790000000,click\n"


def stage_load(cluster, event_count):
    path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
    assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", BODY, {"Content-Type": "text/csv"})[0] == 200
    part = {"attempt": 1, "slice_count": 1, "event_count": event_count}
    assert cluster.request("PUT", f"{path}/parts/0", part)[0] == 200
    return path


def has_loss_warning(cluster, sequence):
    status, reply = cluster.query("ads", {"type": "count", "min_snapshot": sequence, "cache": False})
    assert status == 200, reply
    return "abandon" in str(reply.get("warnings"))


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        path = stage_load(cluster, 2)
        assert cluster.request("POST", f"{path}/commit" + ("" if IS_CONTROL else "?incomplete=true"))[0] == 409
        assert cluster.request("DELETE", path)[0] == 200
        check(not has_loss_warning(cluster, 0), "the refused commit has marked the dataset as incomplete")
        reply = cluster.request("POST", f"{stage_load(cluster, 1)}/commit?incomplete=true")[1]
        check(has_loss_warning(cluster, reply["sequence"]), "the valid commit has not marked the dataset as incomplete")


run_case(case)
