"""`purge-status` is complete while an uncommitted load has the erased user in staged slices and prepared runs.

Steps:
1. Load a user's events. Stage a second load with the same user, whose commit gets 409 for a conflict and is not aborted.
   (A load whose loader was killed has the same effect on the slices.)
2. Erase the user, and wait until `purge-status` reports `is_complete`.
3. Search the data directories for the user id.
With --control, the second load is aborted before the erasure.

Got: the id and its values are in `slices/load-*` and in `replicas/*/*.run` on all three nodes, until the load expires after an hour.
Expected: `is_complete` "only when none has any of these: log segments and staged slices, ..., runs". "What is not covered"
in docs/deletion.md does not list uncommitted loads.

Cause: `serve_purge_check` (crates/cluster/src/deletion.rs:126) asks only for slices that are already garbage.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

DATASET_PATH = "/v1/datasets/ads"
USER_ID = "qZxKwVjYpLmTbR"
HEADER = "user_id,timestamp,event_type,event_id,page\n"


def send_checked(cluster, method, path, body=None):
    status, response = cluster.request(method, path, body, {"Content-Type": "text/csv"})
    assert status == 200, (method, path, status, response)
    return response


def find_files(cluster, text):
    paths = []
    for path in (cluster.directory / "cluster").glob("node-*/**/*"):
        try:
            if path.is_file() and text.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory / "cluster")))
        except FileNotFoundError:
            pass
    return sorted(paths)


def wait_for_purge(cluster, sequence, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if send_checked(cluster, "GET", f"/v1/cluster/purges/{sequence}")["is_complete"]:
            return True
        time.sleep(0.5)
    return False


def case():
    with Cluster(3, node_options=["--snapshot-retention", "5s", "--flush-interval", "3s"]) as cluster:
        events_path = cluster.write_file("events.csv", HEADER + f"{USER_ID},2026-11-01T09:00:00Z,click,1,home\n")
        assert cluster.run_command("load", "ads", events_path).returncode == 0
        load_path = f"{DATASET_PATH}/loads/{send_checked(cluster, 'POST', f'{DATASET_PATH}/loads')['load_id']}"
        rows = "".join(f"{USER_ID},2026-11-02T09:00:00Z,click,2,{page}\n" for page in ("home", "cart"))
        send_checked(cluster, "PUT", f"{load_path}/parts/0/attempts/1/slices/0", HEADER + rows)
        send_checked(cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2})
        assert cluster.request("POST", f"{load_path}/commit")[0] == 409
        if IS_CONTROL:
            send_checked(cluster, "DELETE", load_path)
        assert find_files(cluster, USER_ID)
        sequence = send_checked(cluster, "POST", f"{DATASET_PATH}/deletions", {"user_ids": [USER_ID]})["sequence"]
        if not wait_for_purge(cluster, sequence, 60):
            assert not IS_CONTROL, "timeout after 60 s waiting for the purge"
            return
        time.sleep(5)
        paths = find_files(cluster, USER_ID)
        check(not paths, f"purge-status is complete, but the erased user id is in {paths}")


run_case(case)
