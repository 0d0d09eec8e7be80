"""A sample or an audience of a decimal group is empty if the selector spells the value as `10.0`.

Steps: three users pay 10 and one pays 19.99. `to_pandas` of the count by `price` gives the groups 10.0 and 19.99. The
first is passed to `Sample(rows=[{"group": [value]}])`, and to `save_audience`.
Got: status 200 with no user, and an audience of 0 users. The condition `price eq 10.0` finds all three, and the group
19.99 has its user.
Expected: the three users. docs/queries.md: "integers and decimals mix".
Cause: `RowKey::selects_row` (crates/model/src/query/lookup.rs) compares `Value`s with `==`. The row is read back from
JSON, where a whole decimal becomes `Value::Integer`, and the selector has `Value::Decimal`. Only the engine's earlier
filter (`is_same_value` in crates/engine/src/lookups/sample.rs) compares amounts.
Control: the three users pay 10.5.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    price = 10.5 if IS_CONTROL else 10.0
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben", "cho", "dan"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "purchase",
            "price": [price, price, price, 19.99],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        groups = client.query("ads", userseq.Count(breakdown=["price"])).to_pandas()
        assert (groups["price"][0], groups["users"][0]) == (price, 3), groups
        sample = userseq.Sample("/users", rows=[{"group": [groups["price"][0]]}])
        query = userseq.Count(breakdown=["price"], sample=sample)
        counts = (len(client.query("ads", query).rows), client.save_audience("ads", "buyers", query))
        check(counts == (3, 3), f"the sample has {counts[0]} users and the audience {counts[1]}, expected 3")


run_case(case)
