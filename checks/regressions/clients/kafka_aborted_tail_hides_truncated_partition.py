"""Committed messages are skipped if they replace a truncated, aborted transaction.

Steps: `consume --until-end` reads a committed transaction (offsets 0 and 1) and an aborted one (2 to 5). The partition loses the
aborted one, as in an unclean leader election. The producer commits three messages (2 to 5) and one more. `consume` runs again.
Got: exit status 0, and 2 of 5 events. The broker delivered offsets 2 to 4, and the consumer dropped them.
Expected: "was recreated or truncated", or all 5 events. The stored checksum says that no message lies between offsets 0 and 5.
Cause: `TopicReader::is_new` (crates/userseq/src/kafka/reader.rs) ignores every message below `next_offset - 1`, also after
`verify_position` has matched the linked message.
Control: the partition is not truncated.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import copy

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def append_transaction(broker, user_ids, is_committed=True):
    events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in user_ids]
    broker.append_messages("events", 0, events, is_committed=is_committed)


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_transaction(broker, [1])
        truncated_partitions = copy.deepcopy(broker.topics["events"])
        append_transaction(broker, [2, 3, 4], is_committed=False)
        result = consume_until_end(cluster, broker.address)
        assert result.returncode == 0, result.stderr
        if not IS_CONTROL:
            broker.topics["events"] = truncated_partitions
        append_transaction(broker, [2, 3, 4])
        append_transaction(broker, [5])
        result = consume_until_end(cluster, broker.address)
        if result.returncode != 0:
            assert not IS_CONTROL and "recreated or truncated" in result.stderr, result.stderr
            return
        event_count = count_events(cluster)
        check(event_count == 5, f"consume exited with 0, and the dataset has {event_count} of 5 events")


run_case(case)
