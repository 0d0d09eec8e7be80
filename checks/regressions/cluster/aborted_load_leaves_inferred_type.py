"""An aborted load gives an `unknown` property its type for good.

Steps: declare `price` as unknown. Stage a slice with the price `free` and abort its load. With --control, the price is empty.

Got: `price` is a string.
Expected: unknown.

Cause: `WidenLoad` (crates/catalog/src/state/load_types.rs) sets that type at once, since it decides how the other slices are read.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path = "/v1/datasets/ads"
        assert cluster.request("PUT", path, {"properties": {"price": "unknown"}})[0] == 200
        load_path = f"{path}/loads/{cluster.request('POST', path + '/loads', {})[1]['load_id']}"
        body = f"user_id,timestamp,event_type,price\nana,2026-11-01,purchase,{'' if IS_CONTROL else 'free'}\n"
        slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
        assert cluster.request("PUT", slice_path, body, {"Content-Type": "text/csv"})[0] == 200
        assert cluster.request("DELETE", load_path)[0] == 200
        price_type = cluster.request("GET", path)[1]["properties"]["price"]
        check(price_type == "unknown", f"after the aborted load, the type is {price_type}")


run_case(case)
