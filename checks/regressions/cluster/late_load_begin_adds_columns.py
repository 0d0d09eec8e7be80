"""A late copy of a request that begins a load adds its columns to a dataset that was created again.

Steps: begin a load that defines the property `price`. Drop the dataset, create it without properties, and repeat the first
request, as a proxy may. With --control, it is not repeated.

Got: the new dataset has `price`.
Expected: no properties, since no load has committed.

Cause: `begin_load` (crates/server/src/http/loads.rs) puts the definition before the load exists. The copy has the same bytes as
a command that loads the new dataset with the same key, which needs the columns.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path, headers = "/v1/datasets/ads", {"Idempotency-Key": "monday"}
        request = {"dataset": {"properties": {"price": "decimal"}}}
        assert cluster.request("POST", f"{path}/loads", request, headers)[0] == 200
        assert cluster.request("DELETE", path)[0] == 200
        assert cluster.request("PUT", path, {})[0] == 200
        if not IS_CONTROL:
            cluster.request("POST", f"{path}/loads", request, headers)
        properties = cluster.request("GET", path)[1]["properties"]
        check(not properties, f"the new dataset has the properties {properties}")


run_case(case)
