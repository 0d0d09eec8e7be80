"""A table load that reuses an idempotency key with another key column and other columns gets the first commit.

Steps:
1. Put the table `campaigns` (key `campaign`, column `advertiser`) as an HTTP bulk load with an `Idempotency-Key`.
2. Begin a load of `campaigns` with the same key, but with the key column `user_id` and the column `budget`.
With --control, step 2 uses another idempotency key.

Got: 200 with `committed` set to the first commit, so the client concludes that its table is stored.
Expected: 409 for other options under a used key, or a new load.

Cause: `BeginTableLoad::apply` (crates/catalog/src/state/tables.rs) compares only the table's name, and
`begin_load` (crates/server/src/http/loads.rs) refuses a `fingerprint` beside `table`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

DATASET_PATH = "/v1/datasets/ads"
KEY = "refresh"


def send_checked(cluster, method, path, body=None, headers=None):
    status, response = cluster.request(method, path, body, headers)
    assert status == 200, (method, path, status, response)
    return response


def case():
    with Cluster(3) as cluster:
        send_checked(cluster, "PUT", DATASET_PATH, {"properties": {"campaign": "string"}})
        table = {"name": "campaigns", "key": "campaign", "columns": {"advertiser": "string"}}
        load = send_checked(cluster, "POST", f"{DATASET_PATH}/loads", {"table": table}, {"Idempotency-Key": KEY})
        load_path = f"{DATASET_PATH}/loads/{load['load_id']}"
        send_checked(
            cluster,
            "PUT",
            f"{load_path}/parts/0/attempts/1/slices/0",
            "campaign,advertiser\nspring,acme\n",
            {"Content-Type": "text/csv"},
        )
        send_checked(cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        send_checked(cluster, "POST", f"{load_path}/commit")

        table = {"name": "campaigns", "key": "user_id", "columns": {"budget": "integer"}}
        status, load = cluster.request(
            "POST", f"{DATASET_PATH}/loads", {"table": table}, {"Idempotency-Key": "other" if IS_CONTROL else KEY}
        )
        assert status in (200, 409), (status, load)
        check(status == 409 or not load.get("committed"), f"another table definition got the first commit: {load}")


run_case(case)
