"""A write that commits nothing changes the type of a property for good.

Steps: declare `price` as an integer. (1) Stage a slice with the price 1.5 and abort its load. (2) In another dataset, send that
price in a batch that reuses an Idempotency-Key, and gets 409. With --control, the price is 2.

Got: `price` is a decimal in both datasets.
Expected: an integer.

Cause: `widen_dataset` (crates/cluster/src/widening.rs) is a command of its own, which precedes the commit.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADERS = {"Content-Type": "text/csv", "Idempotency-Key": "first"}


def format_body(price):
    return f"user_id,timestamp,event_type,price\nana,2026-11-01T10:00:00Z,purchase,{price}\n"


def case():
    with Cluster(1) as cluster:
        paths, body = ["/v1/datasets/load", "/v1/datasets/batch"], format_body(2 if IS_CONTROL else 1.5)
        for path in paths:
            assert cluster.request("PUT", path, {"properties": {"price": "integer"}})[0] == 200
        load_path = f"{paths[0]}/loads/{cluster.request('POST', paths[0] + '/loads', {})[1]['load_id']}"
        assert cluster.request("PUT", f"{load_path}/parts/0/attempts/1/slices/0", body, HEADERS)[0] == 200
        assert cluster.request("DELETE", load_path)[0] == 200
        assert cluster.request("POST", f"{paths[1]}/events", format_body(1), HEADERS)[0] == 200
        assert cluster.request("POST", f"{paths[1]}/events", body, HEADERS)[0] == 409
        types = [cluster.request("GET", path)[1]["properties"]["price"] for path in paths]
        check(types == ["integer"] * 2, f"after the load and the batch, the types are {types}")


run_case(case)
