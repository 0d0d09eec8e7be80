"""A file doubles when it is loaded again after its dataset has declared the exact spelling of one of its columns.

Steps: load a file with `User ID` and `Cost ($)`, which fills `cost`. Declare `Cost ($)`, and load the file again.
Got: exit 0 and 2 events.
Expected: 1 event. "Loading a file twice adds nothing" (docs/loading.md).
Cause: `find_property` (crates/formats/src/binding.rs) prefers the exact spelling, and the reload check does not know the earlier one.
Control: the declared property is `Tax ($)`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path = cluster.write_file("day.csv", "User ID,timestamp,event_type,Cost ($)\nana,2026-11-01,buy,5\n")
        cluster.run_command("load", "ads", path).check_returncode()
        definition = {"properties": {"Tax ($)" if IS_CONTROL else "Cost ($)": "integer"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 1, f"the dataset has {event_count} events after the reload, expected 1")


run_case(case)
