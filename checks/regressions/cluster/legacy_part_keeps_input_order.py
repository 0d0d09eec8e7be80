"""A part that release 0.3.0 left unfinished keeps its input order if only some of its slices are repeated.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) stages slices while a node is down. Each conflicts with the next one, and there are enough
for the nodes to merge their files. Upgrade, repeat every second slice, add more, and commit. With --control, no slice is repeated.

Expected: of two rows that conflict, that of the earlier slice is stored, although the repeats are stored under another attempt
(crates/catalog/src/state/load_inputs.rs).
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

PATH = "/v1/datasets/ads"
USER_COUNT = 20
LEGACY_SLICE_COUNT = 200
SLICE_COUNT = 300


def stage_slice(cluster, load_path, index):
    events = [(index, "second"), (index + 1, "first")]
    rows = [
        f"user-{user},2026-11-01,click,{event_id},{copy}\n" for user in range(USER_COUNT) for event_id, copy in events
    ]
    body = "user_id,timestamp,event_type,event_id,copy\n" + "".join(rows)
    path = f"{load_path}/parts/0/attempts/1/slices/{index}"
    wait_until(lambda: cluster.request("PUT", path, body, {"Content-Type": "text/csv"})[0] == 200, 30, "the slice")


def case():
    with Cluster(binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"copy": "string"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', PATH + '/loads', {})[1]['load_id']}"
        cluster.kill_nodes(2)
        for index in range(LEGACY_SLICE_COUNT):
            stage_slice(cluster, load_path, index)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        repeated_indexes = [] if IS_CONTROL else range(0, LEGACY_SLICE_COUNT, 2)
        for index in [*repeated_indexes, *range(LEGACY_SLICE_COUNT, SLICE_COUNT)]:
            stage_slice(cluster, load_path, index)
        part = {"attempt": 1, "slice_count": SLICE_COUNT, "event_count": 2 * USER_COUNT * SLICE_COUNT}
        assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
        snapshot = cluster.request("POST", f"{load_path}/commit?on_conflict=keep-first")[1]["sequence"]
        rows = cluster.query("ads", {"type": "count", "breakdown": ["copy"], "min_snapshot": snapshot})[1]["rows"]
        counts = {row["group"][0]: row["events"] for row in rows}
        expected = {"first": USER_COUNT * SLICE_COUNT, "second": USER_COUNT}
        check(counts == expected, f"expected {expected}, got {counts}")


run_case(case)
