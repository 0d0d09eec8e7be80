"""A sample whose `minus` is no subset of its `cell` silently omits users, and so does its audience.

Steps, without a fault: 1,000 users sign up, and each returns on day 1 and on day 2 with a probability of 0.4. Ask a
retention query for the users who returned on day 1 and not on day 2, with `"cell": "/users/1", "minus": "/users/2"`,
the form that the documentation shows for a funnel. Save the same query as an audience. With --control the query has
`"mode": "on_or_after"`, under which day 2 is a subset of day 1.

Got: status 200, `truncated` false and no warning, with about a third of the users. `userseq reference` returns all of
them. The audience has the same incomplete set.
Expected: all users "for whom the number is above zero when the analysis runs on their events alone", or a 400.
docs/user-lookups.md says that `minus` must count a subset, and docs/queries.md that an unsupported combination is a
400.

Cause: nothing checks the subset rule (crates/model/src/query/lookup.rs). `Sampler::search_users`
(crates/engine/src/lookups/sample.rs) skips a set of users whose summed difference is not positive, so one user's -1
hides another's +1. Which users remain depends on the blocks of the replica that scans.
"""

import random

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    generator, rows, expected = random.Random(1), ["user_id,timestamp,event_type"], set()
    for user_id in map(str, range(1000)):
        return_days = [day for day in (1, 2) if generator.random() < 0.4]
        rows.append(f"{user_id},2026-11-01T10:00:00Z,signup")
        rows += [f"{user_id},2026-11-0{1 + day}T10:00:00Z,visit" for day in return_days]
        if return_days == [1]:
            expected.add(user_id)
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        headers = {"Content-Type": "text/csv"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", "\n".join(rows), headers)
        assert status == 200, reply
        query = {
            "type": "retention",
            "start": {"event": "signup"},
            "return": {"event": "visit"},
            "periods": 2,
            "mode": "on_or_after" if IS_CONTROL else "on",
            "min_snapshot": reply["sequence"],
            "sample": {"rows": [{}], "cell": "/users/1", "minus": "/users/2", "limit": 1000},
        }
        errors = []
        status, answer = cluster.query("ads", query)
        assert status in (200, 400), answer
        if status == 200 and {row["user_id"] for row in answer["rows"]} != expected:
            errors.append(f"the sample has {len(answer['rows'])} users with truncated {answer['truncated']}")
        status, reply = cluster.request("PUT", "/v1/datasets/ads/audiences/lapsed", query)
        assert status in (200, 400), reply
        if status == 200 and reply["row_count"] != len(expected):
            errors.append(f"the audience has {reply['row_count']} users")
        check(not errors, f"{'; '.join(errors)}; expected {len(expected)}")


run_case(case)
