"""A condition whose value is a `datetime` misses the events that were loaded with that value.

Input: a frame with the columns `signup_date` (midnights without a zone) and `signup_time` (UTC), with two values each.
Got, of 4 events: `signup_date.ge(min)` matches 2, `signup_date.is_in(unique)` 0, `signup_time.eq(first)` 0 of 2, and
`signup_time.le(max)` 2. There is no warning.
Expected: what pandas gives (4, 4, 2 and 4), or an error. A `datetime` is accepted in every other field of a query.
Cause: a load stores `2026-03-01` and `2026-03-01T10:00:00Z`. `encode_json` (python/src/userseq/_json.py) writes
`isoformat()`, which is `2026-03-01T00:00:00` and `2026-03-01T10:00:00+00:00`, and the server compares text bytewise.
Control: the values are passed as text in the stored spelling.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben", "cho", "dan"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "click",
            "signup_date": pd.to_datetime(["2026-03-01", "2026-03-02"] * 2),
            "signup_time": pd.to_datetime(["2026-03-01 10:00", "2026-03-02 10:00"] * 2, utc=True),
        }
    )
    dates, times = events["signup_date"], events["signup_time"]
    if IS_CONTROL:
        dates, times = dates.dt.strftime("%Y-%m-%d"), times.dt.strftime("%Y-%m-%dT%H:%M:%SZ")
    date_property, time_property = userseq.Property("signup_date"), userseq.Property("signup_time")
    tests = [
        (date_property.ge, dates.min(), 4),
        (date_property.is_in, dates.unique(), 4),
        (time_property.eq, times[0], 2),
        (time_property.le, times.max(), 4),
    ]
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        problems = []
        for build_condition, value, expected_count in tests:
            try:
                condition = build_condition(value)
                event_count = client.query("ads", userseq.Count(userseq.Event(where=[condition]))).rows[0]["events"]
            except (TypeError, ValueError, userseq.RequestError):
                check(not IS_CONTROL, "a query of the control was rejected")
                continue
            if event_count != expected_count:
                problems.append(f"{condition.property} {condition.op}: {event_count} events, expected {expected_count}")
        check(not problems, "; ".join(problems))


run_case(case)
