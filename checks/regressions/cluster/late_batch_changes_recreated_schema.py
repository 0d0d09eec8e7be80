"""A late copy of a batch gets 409 in a dataset that was created again, but changes its schema.

Steps: send two batches with keys: one has a decimal `price`, and one adds the column `color`. Drop the dataset, create it with an
integer `price`, and repeat both. With --control, they are not repeated.

Got: `price` is a decimal, and the dataset has `color`.
Expected: the schema with which it was created.

Cause: `widen_dataset` and `add_new_columns` ran before the key was looked up.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def send_batches(cluster):
    statuses = []
    for name, value in (("price", 1.5), ("color", "red")):
        body = f"user_id,timestamp,event_type,{name}\nana,2026-11-01,click,{value}\n"
        headers = {"Content-Type": "text/csv", "Idempotency-Key": name}
        statuses.append(cluster.request("POST", f"{PATH}/events?add_columns=true", body, headers)[0])
    return statuses


def case():
    with Cluster(1) as cluster:
        definition = {"properties": {"price": "integer"}}
        assert cluster.request("PUT", PATH, definition)[0] == 200
        assert send_batches(cluster) == [200, 200]
        assert cluster.request("DELETE", PATH)[0] == 200
        assert cluster.request("PUT", PATH, definition)[0] == 200
        assert IS_CONTROL or send_batches(cluster) == [409, 409]
        properties = cluster.request("GET", PATH)[1]["properties"]
        check(properties == definition["properties"], f"the new dataset has the properties {properties}")


run_case(case)
