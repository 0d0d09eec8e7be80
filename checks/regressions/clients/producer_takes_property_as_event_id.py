"""A producer uses the declared property `eventId` as the `event_id`, which drops the property and merges distinct events.

Steps: a ticket shop's dataset has the properties `eventId` (the concert) and `seat`. A producer sends the purchases of two seats by one
user at one time, without an `event_id`, and flushes.
Got: no error. The dataset has one purchase, and its `eventId` is null. The client of release 0.3.0 stores both, with the property.
Expected: two purchases with `eventId` "concert-7". docs/python.md: an event whose `event_id` is absent gets a random one.
Cause: `encode_event` (python/src/userseq/_events.py) takes any name that folds to `eventid` as the id, although `create_producer` has
fetched the dataset, which declares that name as a property. It also ignores the `conflict_count` of the reply.
Control: the property is called `concertId`.
Needs: the Python client.
"""

from userseq import Client

from harness import IS_CONTROL, Cluster, check, run_case

NAME = "concertId" if IS_CONTROL else "eventId"


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("shop", {NAME: "string", "seat": "string"})
        event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase", NAME: "concert-7"}
        with client.create_producer("shop") as producer:
            for seat in ("A1", "A2"):
                producer.send({**event, "seat": seat})
            sequence = producer.flush()
        rows = client.query("shop", {"type": "count", "breakdown": [NAME], "min_snapshot": sequence}).rows
        counts = {row["group"][0]: row["events"] for row in rows}
        check(counts == {"concert-7": 2}, f"the events by {NAME} are {counts}, expected 2 for concert-7")


run_case(case)
