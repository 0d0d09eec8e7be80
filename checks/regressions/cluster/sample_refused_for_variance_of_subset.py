"""A sample gets 413 for a variance that its query does not have.

Steps: 2,000 users, of whom one has the `amount` 1e14. The count with `measures` answers, with a variance of 5e24. The
same query asks for the users behind `/measures/0/count`.
Got: 413, 'the sum or the variance of "amount" exceeds the limit of 1.7e26'.
Expected: that one user.
Cause: the sampler (crates/engine/src/lookups/sample.rs) builds the whole result for ever smaller sets of users, and the
variance of a few users who include the outlier passes the limit. `Sample::reduce_analysis` keeps the measures.
Control: the amount is 1e12.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    amounts = [10**12 if IS_CONTROL else 10**14] + [""] * 1999
    rows = "".join(f"user{index},2026-11-01,purchase,{amount}\n" for index, amount in enumerate(amounts))
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,amount\n" + rows)
        sequence = json.loads(cluster.run_command("load", "ads", path).stdout)["sequence"]
        query = {"type": "count", "measures": ["amount"], "min_snapshot": sequence}
        assert cluster.query("ads", query)[0] == 200
        status, body = cluster.query("ads", {**query, "sample": {"rows": [{}], "cell": "/measures/0/count"}})
        check(status == 200 and body["rows"] == [{"user_id": "user0"}], f"status {status}: {body}")


run_case(case)
