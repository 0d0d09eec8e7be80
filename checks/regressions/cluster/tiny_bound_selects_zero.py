"""A bound that rounds to zero, such as `1e-15`, selects or deletes the events whose value is 0.

Steps: commit the costs -1, 0 and 1. Count with each comparison against 1e-15 and -1e-15, and then delete `cost >= 1e-15`. With
--control, the bound is 1e-12.

Got: `ge` matches the cost 0, and the deletion removes it.
Expected: the counts of an exact comparison.

Cause: a condition's value is rounded like a loaded decimal.
"""

import operator

from harness import IS_CONTROL, Cluster, check, run_case

PATH, COSTS = "/v1/datasets/ads", [-1, 0, 1]
BOUND = 1e-12 if IS_CONTROL else 1e-15


def build_matcher(name, bound):
    return {"where": [{"property": "cost", "op": name, "value": bound}]}


def case():
    with Cluster(1) as cluster:

        def count_events(matcher):
            query = {"type": "count", "min_snapshot": sequence, "events": matcher}
            return cluster.query("ads", query)[1]["rows"][0]["events"]

        assert cluster.request("PUT", PATH, {"properties": {"cost": "decimal"}})[0] == 200
        body = "user_id,timestamp,event_type,cost\n" + "".join(f"ana,2025-01-01,click,{cost}\n" for cost in COSTS)
        sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        for name in ["lt", "le", "gt", "ge"]:
            for bound in [-BOUND, BOUND]:
                count = count_events(build_matcher(name, bound))
                expected_count = sum(getattr(operator, name)(cost, bound) for cost in COSTS)
                check(count == expected_count, f"{name} {bound} matches {count} events, expected {expected_count}")
        sequence = cluster.request("POST", f"{PATH}/deletions", {"events": build_matcher("ge", BOUND)})[1]["sequence"]
        check(count_events({}) == 2, "the deletion removed the cost 0")


run_case(case)
