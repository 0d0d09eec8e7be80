"""`consume` handles few messages a second if some have a field that the dataset refuses.

Steps: the column `cost ($)` has filled the property `cost`. Of 20,000 messages, every tenth has `cost (%)`. Run `consume` with
`--dead-letter-topic`.
Got: it takes over 20 s.
Expected: those messages go to the dead-letter topic within seconds, and the others are stored.
Cause: `Worker::commit_batch` (crates/userseq/src/kafka/worker.rs) halves a refused group down to single messages.
Control: every message has `cost ($)`.
"""

import json
import subprocess

from kafka_broker import KafkaBroker, build_consume_command, count_events

from harness import IS_CONTROL, BugFound, Cluster, check, run_case

MESSAGE_COUNT = 20_000
TIMEOUT_SECONDS = 20
REFUSED_INDEXES = range(0) if IS_CONTROL else range(3, MESSAGE_COUNT, 10)


def build_message(index):
    column = "cost (%)" if index in REFUSED_INDEXES else "cost ($)"
    return {"User ID": index, "Timestamp": 1793520000, "Event Type": "click", column: 5}


def case():
    with Cluster(3) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.write_file("history.csv", "User ID,Timestamp,Event Type,cost ($)\nana,2026-11-01,click,5\n")
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200
        cluster.run_command("load", "ads", path, check=True)
        for start in range(0, MESSAGE_COUNT, 1000):
            broker.append_messages("events", 0, [build_message(index) for index in range(start, start + 1000)])
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        try:
            subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS, check=True)
        except subprocess.TimeoutExpired:
            raise BugFound(f"{MESSAGE_COUNT} messages take over {TIMEOUT_SECONDS} s") from None
        user_ids = [json.loads(value)["User ID"] for _, value, _ in broker.list_messages("invalid")]
        check(user_ids == list(REFUSED_INDEXES), f"the {len(user_ids)} dead letters are not the refused messages")
        event_count = count_events(cluster)
        check(event_count == 1 + MESSAGE_COUNT - len(user_ids), f"the dataset has {event_count} events")


run_case(case)
