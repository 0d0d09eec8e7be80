"""The columns of an aborted load stay, if it created the dataset and another load has begun meanwhile.

Steps: begin a load with the property `first` in a missing dataset, and another with `second`. Abort the first, and commit the second.
Got: the dataset has both properties.
Expected: only `second`. "A load adds and widens properties only with its commit" (docs/loading.md).
Cause: `create_or_check_dataset` (crates/server/src/http/load_columns.rs) gives the dataset the properties of its creator at once.
Control: the first load is aborted before the second begins.
"""

from harness import IS_CONTROL, Cluster, check, run_case

LOADS_PATH = "/v1/datasets/ads/loads"


def case() -> None:
    with Cluster(1) as cluster:

        def begin_load(name):
            load = cluster.request("POST", LOADS_PATH, {"dataset": {"properties": {name: "string"}}})[1]
            return f"{LOADS_PATH}/{load['load_id']}"

        first_path = begin_load("first")
        second_path = None if IS_CONTROL else begin_load("second")
        assert cluster.request("DELETE", first_path)[0] == 200
        assert cluster.request("POST", f"{second_path or begin_load('second')}/commit")[0] == 200
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(list(properties) == ["second"], f"the dataset has the properties {properties}")


run_case(case)
