"""A load whose commit is refused changes the type of a property for good.

Steps: declare `price` as an integer. Stage two rows with one identity and the prices 1 and 1.5, so that the commit gets 409, and
abort the load. With --control, the second price is 2.

Got: `price` is a decimal.
Expected: an integer.

Cause: `SealLoad` (crates/catalog/src/state/loads.rs) widens the dataset, since the replicas build the load's runs with its schema.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path = "/v1/datasets/ads"
        assert cluster.request("PUT", path, {"properties": {"price": "integer"}})[0] == 200
        load_path = f"{path}/loads/{cluster.request('POST', path + '/loads', {})[1]['load_id']}"
        rows = [f"ana,2026-11-01,purchase,1,{price}\n" for price in (1, 2 if IS_CONTROL else 1.5)]
        body = "user_id,timestamp,event_type,event_id,price\n" + "".join(rows)
        part_path, part = f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2}
        assert cluster.request("PUT", f"{part_path}/attempts/1/slices/0", body, {"Content-Type": "text/csv"})[0] == 200
        assert cluster.request("PUT", part_path, part)[0] == 200
        assert cluster.request("POST", f"{load_path}/commit")[0] == 409
        assert cluster.request("DELETE", load_path)[0] == 200
        price_type = cluster.request("GET", path)[1]["properties"]["price"]
        check(price_type == "integer", f"after the refused commit, the type is {price_type}")


run_case(case)
