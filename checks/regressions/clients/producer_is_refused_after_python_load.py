"""A producer cannot send the rows that Python's `load` created its dataset from, if they have `eventId` and a key such as `$os`.

Steps: load a frame with `user_id`, `timestamp`, `event_type`, `eventId` and `$os`. Send an event with the same keys with a producer.
Got: the batch is refused with "unknown column", and the event is not stored.
Expected: 2 events.
Cause: `eventId` makes the header of the frame restyled, so the node now names the property `os` (crates/formats/src/naming.rs).
`encode_event` (python/src/userseq/_events.py) renames `eventId` to `event_id`, so the producer's rows are not restyled.
Control: the key is `event_id`.
"""

import pyarrow
import userseq

from harness import IS_CONTROL, BugFound, Cluster, run_case


def create_event(event_id):
    id_column = "event_id" if IS_CONTROL else "eventId"
    return {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", id_column: event_id, "$os": "ios"}


def case():
    with Cluster(1) as cluster:
        client = userseq.Client(cluster.urls[0])
        client.load("ads", pyarrow.Table.from_pylist([create_event("a")]))
        try:
            with client.create_producer("ads") as producer:
                producer.send(create_event("b"))
        except userseq.UserseqError as error:
            raise BugFound(f"the producer is refused: {error}") from None


run_case(case)
