"""A truncated partition goes undetected if compaction has emptied the offset of the last consumed message.

Steps: `consume --until-end` reads offsets 0 to 9. The partition is truncated to offset 5 and gets six other messages. Compaction removes
offset 9, and `consume --until-end` runs again.
Got: exit status 0 and no warning, although the new offsets 5 to 8 were never read.
Expected: the error "was recreated or truncated".
Cause: only the last consumed message has a checksum, and the leader epoch is not stored.
Control: nothing is compacted.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import copy

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case


def append_events(broker, user_ids):
    for user_id in user_ids:
        broker.append_messages("events", 0, [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"}])


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_events(broker, range(5))
        partition = copy.deepcopy(broker.topics["events"][0])
        append_events(broker, range(5, 10))
        consume_until_end(cluster, broker.address).check_returncode()
        broker.topics["events"] = [partition]
        append_events(broker, range(10, 16))
        if not IS_CONTROL:
            del partition.batches[9], partition.batch_end_offsets[9]
        result = consume_until_end(cluster, broker.address)
        check("truncated" in result.stderr, f"consume skipped four messages and printed {result.stderr!r}")


run_case(case)
