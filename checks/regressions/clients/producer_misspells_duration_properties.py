"""A producer and `load` store one `timedelta` as two texts, so its group splits and a condition finds only one half.

Steps: load a frame whose `watch_time` is 90 seconds, and send an event with the same `timedelta` through a producer. Count by
`watch_time`, and with `Property("watch_time").eq(timedelta(seconds=90))`.
Got: the groups `PT90S` and `90000000us`, and the condition matches only the producer's event. No error or warning.
Expected: one group and two matches, or a `TypeError` as for a `datetime` in a condition. A producer encodes "the values that a
load of the same rows would store" (python/src/userseq/_events.py).
Cause: `encode_json` (python/src/userseq/_json.py:30) writes every `timedelta` as a query's duration, also as the value of a property
or a condition. The node spells an Arrow duration in ISO 8601.
Control: the value is the integer 90.
"""

from datetime import timedelta

import pyarrow as pa
from userseq import Client, Count, Event, Property, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

WATCH_TIME = 90 if IS_CONTROL else timedelta(seconds=90)


def case():
    event = {"timestamp": "2026-11-01T10:00:00Z", "event_type": "video", "watch_time": WATCH_TIME}
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        try:
            client.load("ads", pa.Table.from_pylist([{**event, "user_id": "ana"}]))
            with client.create_producer("ads") as producer:
                producer.send({**event, "user_id": "ben"})
                sequence = producer.flush()
            rows = client.query("ads", Count(breakdown=["watch_time"], min_snapshot=sequence)).rows
            check(len(rows) == 1, f"one value has the groups {[row['group'] for row in rows]}")
            matcher = Event(where=[Property("watch_time").eq(WATCH_TIME)])
            match_count = client.query("ads", Count(matcher, min_snapshot=sequence)).rows[0]["events"]
            check(match_count == 2, f"the condition matches {match_count} of 2 events")
        except (TypeError, RequestError) as error:
            assert not IS_CONTROL and "watch_time" in str(error), error


run_case(case)
