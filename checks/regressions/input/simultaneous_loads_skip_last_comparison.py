"""Without any fault, loads that commit simultaneously store one event in two spellings, once a few dozen of them queue.

Steps: stage 32 pairs of small loads on a healthy cluster. The loads of a pair have the same 100 rows without an `event_id`,
with two spellings of a time. Commit all of them at once.
Got: both loads of many pairs get 200, and their events count twice.
Expected: one load of each pair gets 409. "A load, and a write that commits while it is open: the commit of the load gets 409",
unless the leader changes or the replicas are 5 s behind (docs/loading.md).
Cause: the 5 s timeout in `propose_commit` (crates/cluster/src/load/commit.rs) includes the wait for `lock_all_rows`. Each
earlier load holds that lock for about a second, so all that still wait after 5 s commit together without a comparison.
Control: the pairs commit one after another, and the two loads of each pair at once.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

PAIR_COUNT = 32
ROW_COUNT = 100
LOADS_PATH = "/v1/datasets/ads/loads"
HEADER = "user_id,timestamp,event_type,received_at\n"
SPELLINGS = ["2026-11-01T08:00:00Z", "2026-11-01 08:00:00+00:00"]


def stage_load(cluster, pair_index, spelling):
    path = f"{LOADS_PATH}/{cluster.request('POST', LOADS_PATH)[1]['load_id']}"
    body = HEADER + "".join(f"{user_id},{1793520000 + pair_index},view,{spelling}\n" for user_id in range(ROW_COUNT))
    assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", body, {"Content-Type": "text/csv"})[0] == 200
    part = {"attempt": 1, "slice_count": 1, "event_count": ROW_COUNT}
    assert cluster.request("PUT", f"{path}/parts/0", part)[0] == 200
    return path


def case():
    with Cluster(3) as cluster:
        first_path = cluster.write_file("first.csv", HEADER + "0,1783520000,view,x\n")
        cluster.run_command("load", "ads", first_path, check=True)
        paths = [stage_load(cluster, index, spelling) for index in range(PAIR_COUNT) for spelling in SPELLINGS]
        with ThreadPoolExecutor(2 if IS_CONTROL else len(paths)) as executor:
            replies = list(executor.map(lambda path: cluster.request("POST", f"{path}/commit", timeout=60), paths))
        sequences = [body["sequence"] for status, body in replies if status == 200]
        rows = cluster.query("ads", {"type": "count", "min_snapshot": max(sequences)})[1]["rows"]
        event_count, expected_count = sum(row["events"] for row in rows), 1 + PAIR_COUNT * ROW_COUNT
        check(
            event_count == expected_count,
            f"{len(sequences)} of {len(paths)} loads committed; expected {expected_count} events, got {event_count}",
        )


run_case(case)
