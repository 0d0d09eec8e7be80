"""The producer gives no random id to an event whose `event_id` is NaN, so equal events in different batches count once.

Input: two equal impressions without an id, as `DataFrame.to_dict("records")` gives them (`event_id` is NaN), with a
`flush` after each.
Got: both are acknowledged, and the dataset has 1 event. `client.load` of the same frame gives 2.
Expected: 2 events. docs/python.md: "An event without `event_id` gets a random one."; docs/loading.md: NaN is null.
Control: `event_id` is None.
"""

import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    event = {
        "user_id": "ana",
        "timestamp": "2026-11-01T10:00:00Z",
        "event_type": "impression",
        "event_id": None if IS_CONTROL else float("nan"),
    }
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        with client.create_producer("ads") as producer:
            for _ in range(2):
                producer.send(event)
                sequence = producer.flush()
        event_count = client.query("ads", userseq.Count(min_snapshot=sequence)).rows[0]["events"]
        check(event_count == 2, f"the dataset has {event_count} events, expected 2")


run_case(case)
