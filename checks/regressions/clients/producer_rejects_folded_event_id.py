"""The producer adds a random `event_id` to an event that has its id under the name `eventId`, and the batch is rejected.

Input: `producer.send({"userId": ..., "timestamp": ..., "eventType": ..., "eventId": "e1"})`.
Got: `DeliveryError`: column "eventId": unknown column. `client.load` and `client.ingest` accept the same names.
Expected: one event with the id "e1". docs/loading.md: "Names match whatever their case, spaces, `_` and `-`".
Control: the name is `event_id`.
"""

import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    event = {
        "userId": "ana",
        "timestamp": "2026-11-01T10:00:00Z",
        "eventType": "click",
        "event_id" if IS_CONTROL else "eventId": "e1",
    }
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        try:
            with client.create_producer("ads") as producer:
                producer.send(event)
                sequence = producer.flush()
        except userseq.DeliveryError as error:
            check(False, f"the producer raised DeliveryError: {error}")
        rows = client.query("ads", {"type": "timeline", "user_id": "ana", "min_snapshot": sequence}).rows
        event_ids = [row["event_id"] for row in rows]
        check(event_ids == ["e1"], f"event ids are {event_ids}, expected ['e1']")


run_case(case)
