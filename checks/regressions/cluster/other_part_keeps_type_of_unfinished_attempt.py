"""A part that is read while another part's attempt is open keeps that attempt's type, although the attempt never finishes.

Steps: declare `price` as `unknown`. Part 0 stages the price "free", and stops. Part 1 stages 5, and finishes. Commit.
Got: `price` is a `string`.
Expected: an `integer`, since unfinished attempts never appear (docs/checking.md).
Cause: a slice is encoded when it arrives, and `get_attempt_dataset` (crates/catalog/src/state/load_types.rs) must give it a type with
which part 0 could still finish.
Control: part 0 is left out.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"price": "unknown"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {})[1]['load_id']}"
        for part, price in [(0, "free"), (1, 5)][IS_CONTROL:]:
            body = f"user_id,timestamp,event_type,price\nann,1790000000,buy,{price}\n"
            slice_path = f"{load_path}/parts/{part}/attempts/1/slices/0"
            assert cluster.request("PUT", slice_path, body, {"Content-Type": "text/csv"})[0] == 200
        totals = {"attempt": 1, "slice_count": 1, "event_count": 1}
        assert cluster.request("PUT", f"{load_path}/parts/1", totals)[0] == 200
        assert cluster.request("POST", f"{load_path}/commit", {})[0] == 200
        properties = cluster.request("GET", PATH)[1]["properties"]
        check(properties == {"price": "integer"}, f"the dataset has the properties {properties}")


run_case(case)
