"""A file doubles when it is loaded again after its dataset has declared one of its columns with another type.

Steps: load a file with `User ID` and the `Cost ($)` 5.50, which fills the decimal `cost`. Declare `Cost ($)` as a string, and load
the file again.
Got: exit 0 and 2 events.
Expected: 1 event. "Loading a file twice adds nothing" (docs/loading.md).
Cause: the reload check (crates/formats/src/reload.rs) compares the values of the two properties as text, here 5.5 and 5.50.
Control: the declared type is `decimal`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster:
        path = cluster.write_file("day.csv", "User ID,timestamp,event_type,Cost ($)\nana,2026-11-01,buy,5.50\n")
        cluster.run_command("load", "ads", path).check_returncode()
        definition = {"properties": {"Cost ($)": "decimal" if IS_CONTROL else "string"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 1, f"the dataset has {event_count} events after the reload, expected 1")


run_case(case)
