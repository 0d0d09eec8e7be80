"""Widening an attribution's `value` to `decimal` changes the digits of an earlier snapshot, and lowers the limit of its total.

Steps: commit clicks and purchases with the integer properties `revenue` and `nanos`; the latter totals 1e18. Attribute each at
one snapshot, widen both to `decimal`, and repeat the queries at that snapshot. With --control, the types stay.

Got: other digits for `revenue`, and 413 "exceeds the limit of 316912650057057350.37" for `nanos`.
Expected: "One snapshot always gives the same digits", and only "a total value beyond about 3 x 10^23 is refused"
(docs/queries.md, attribution).

Cause: `FixedCredit` (crates/engine/src/analyses/attribution/credit.rs:14) scales integers and decimals differently, so both
the rounding of shares and `MAX_VALUE_SUM` follow the current type. The documented limit is that of integers.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(1) as cluster:

        def declare_types(property_type):
            properties = {"campaign": "string", "revenue": property_type, "nanos": property_type}
            assert cluster.request("PUT", PATH, {"properties": properties})[0] == 200

        def attribute_value(name):
            query = {
                "type": "attribution",
                "conversion": {"event": "purchase"},
                "touches": [{"event": "click"}],
                "models": ["linear", "time_decay"],
                "breakdown": ["campaign"],
                "value": name,
                "snapshot": snapshot,
            }
            answer = cluster.query("ads", query)[1]
            return answer.get("rows", [answer])

        declare_types("integer")
        body = "user_id,timestamp,event_type,campaign,revenue,nanos\n"
        for user in range(1000):
            body += "".join(f"{user},{1750000000 + day * 86400},click,c{day},,\n" for day in range(7))
            body += f"{user},1751000000,purchase,,10,{10**15}\n"
        sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        snapshot = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["snapshot"]
        expected = {name: attribute_value(name) for name in ["revenue", "nanos"]}
        declare_types("integer" if IS_CONTROL else "decimal")
        differences = []
        for name, rows in expected.items():
            pairs = zip(rows, attribute_value(name), strict=False)
            differences += [f"{name}: {before} became {after}" for before, after in pairs if before != after][:1]
        check(not differences, "; ".join(differences))


run_case(case)
