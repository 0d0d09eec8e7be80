"""A bound with more digits than the stored values is cut to their precision, which changes what it selects or deletes.

Steps: commit two events, with the costs 0 and 1, at 00:00:00 and 23:59:59.999999. Count with `cost >= 1e-15`, and up to
`23:59:59.999999999` (Java's `LocalTime.MAX`). Then delete the events with `cost >= 1e-15`. With --control, the bounds are `1e-12`
and the next midnight.

Got: the counts 2 and 1, and the deletion also removes the event whose cost is 0. All have status 200 and no warning.
Expected: the counts 1 and 2, and one event left; or 400. Answers are exact (docs/queries.md), and only loaded values are
documented as rounded.

Cause: a condition's value is parsed like a loaded decimal (crates/model/src/value.rs:86), and `parse_instant`
(crates/model/src/time.rs:66) truncates a bound, which must be rounded up.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
BODY = """user_id,timestamp,event_type,cost
ana,2025-01-01T00:00:00Z,click,0
ben,2025-01-01T23:59:59.999999Z,click,1
"""


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"cost": "decimal"}})[0] == 200
        sequence = cluster.request("POST", f"{PATH}/events", BODY, {"Content-Type": "text/csv"})[1]["sequence"]
        failures = []

        def compare_count(description, fields, expected_count):
            status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence, **fields})
            if status != 400 and (count := answer["rows"][0]["events"]) != expected_count:
                failures.append(f"{description}: {count} events, expected {expected_count}")

        matcher = {"where": [{"property": "cost", "op": "ge", "value": 1e-12 if IS_CONTROL else 1e-15}]}
        compare_count("condition", {"events": matcher}, 1)
        compare_count("range", {"to": "2025-01-02" if IS_CONTROL else "2025-01-01T23:59:59.999999999Z"}, 2)
        status, reply = cluster.request("POST", f"{PATH}/deletions", {"events": matcher})
        if status != 400:
            compare_count("after the deletion", {"min_snapshot": reply["sequence"]}, 1)
        check(not failures, "; ".join(failures))


run_case(case)
