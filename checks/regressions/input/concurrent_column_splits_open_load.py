"""One column of a load ends up in two properties if a live batch adds a property of its exact name meanwhile.

Steps: begin a load whose header has `User ID` and `Cost ($)`, which names the new property `cost`, and stage its first part. Send a
live batch with `?add_columns=true` and the header `user_id,...,Cost ($)`. Stage the second part, and commit. With --control, there
is no live batch.

Got: every request gets 200. The first part is in `cost` and the second in `Cost ($)`, so the sum of `cost` lacks half of the load.
Expected: the batch gets 400, as it does after the commit, or the load gets 409.

Cause: `check_new_properties` (crates/server/src/http/source_columns.rs) looks only at the source columns of the dataset's
properties, and `cost` is still the load's own. `extend_load` (load_columns.rs) makes that check only in the other direction.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
HEADER = ["User ID", "Timestamp", "Event Type", "Cost ($)"]
CSV_HEADERS = {"Content-Type": "text/csv"}


def stage_part(cluster, load_path, part):
    """Return whether the part, which has one row with a cost of 5, is finished."""
    body, part_path = ",".join(HEADER) + f"\nu{part},1790000000,click,5\n", f"{load_path}/parts/{part}"
    if cluster.request("PUT", f"{part_path}/attempts/1/slices/0", body, CSV_HEADERS)[0] != 200:
        return False
    return cluster.request("PUT", part_path, {"attempt": 1, "slice_count": 1, "event_count": 1})[0] == 200


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        request = {"dataset": {"properties": {"Cost ($)": "integer"}}, "header": HEADER}
        load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', request)[1]['load_id']}"
        assert stage_part(cluster, load_path, 0)
        if not IS_CONTROL:
            body = "user_id,timestamp,event_type,Cost ($)\nana,1790000000,view,1\n"
            print("batch:", cluster.request("POST", f"{PATH}/events?add_columns=true", body, CSV_HEADERS))
        if not stage_part(cluster, load_path, 1):
            return
        status, commit = cluster.request("POST", f"{load_path}/commit")
        if status == 409:
            return
        query = {"type": "count", "events": {"event": "click"}, "sum": "cost", "min_snapshot": commit["sequence"]}
        row = cluster.query("ads", query)[1]["rows"][0]
        properties = cluster.request("GET", PATH)[1]["properties"]
        check(row["sum"] == 10, f"expected the sum 10 of the load's costs, got {row} with the properties {properties}")


run_case(case)
