"""With `hold_constant`, a `first_time` funnel starts from a later event if the first match has a null value.

Steps: one user clicks on 2026-06-01 without a campaign, and on 2026-06-05 clicks and purchases with the campaign `spring`.
Run a daily funnel click -> purchase with `first_time` and `hold_constant` on `campaign`, once from 2026-06-01 and once from
2026-06-05. With --control the first click has the campaign `winter`.

Got: from 2026-06-01, the user is a first-time user of 2026-06-05 who converted. From 2026-06-05, that day has no user.
Expected: no user on 2026-06-05 in either range. docs/queries.md: `first_time` "keeps only the users whose first match ever
lies in the range, and starts from that event", and with step 1 held "an event without a value starts no attempt".

Cause: the parser rewrites `first_time` into `attempts: first` and a user filter on the time before `from`
(crates/model/src/query/funnel.rs:151-157). The filter counts every match, but `attempts: first` skips those without the held
value. The reference engine shares the parser, so it gives the same answer.
"""

from harness import IS_CONTROL, Cluster, check, run_case

EVENTS = f"""user_id,timestamp,event_type,campaign
ana,2026-06-01T10:00:00Z,click,{"winter" if IS_CONTROL else ""}
ana,2026-06-05T10:00:00Z,click,spring
ana,2026-06-05T11:00:00Z,purchase,spring
"""
QUERY = {
    "type": "funnel",
    "steps": [{"event": "click"}, {"event": "purchase"}],
    "window": "1d",
    "interval": "day",
    "first_time": True,
    "hold_constant": {"property": "campaign"},
}


def case():
    with Cluster(1) as cluster:
        result = cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS))
        assert result.returncode == 0, result.stderr
        users_by_start = {}
        for start in ("2026-06-01", "2026-06-05"):
            status, answer = cluster.query("ads", {**QUERY, "from": start})
            if status == 400 and not IS_CONTROL and "hold_constant" in answer["error"]["message"]:
                return  # Refusing the combination is right too.
            assert status == 200, answer
            users_by_start[start] = next(
                (row["users"] for row in answer["rows"] if row["period"] == "2026-06-05"), [0, 0]
            )
        check(
            all(users == [0, 0] for users in users_by_start.values()),
            f"the first-time users of 2026-06-05, by `from`, are {users_by_start}, expected [0, 0] for both",
        )


run_case(case)
