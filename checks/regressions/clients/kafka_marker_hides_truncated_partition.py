"""A truncated partition goes undetected if it has a transaction marker before the stored offset again.

Steps: `consume --until-end` reads six partitions that end in a marker. Compaction or retention then removes the last message or the
marker of four, and it runs twice more. One partition at a time then loses its last transaction, as in an unclean leader election, and
gets another of the same size.
Got: exit status 0 after the truncation. The messages of the new transaction are never stored.
Expected: no error before the truncation, and "was recreated or truncated" after it.
Cause: all markers of a topic had the same checksum.
Control: the new transaction is longer, so that the offset of the marker holds a message.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import copy
import struct

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

PARTITION_COUNT = 6


def append_transaction(broker, index, user_id, event_count=1, is_committed=True):
    events = [{"user_id": f"{user_id}-{index}", "timestamp": "2026-11-01", "event_type": "click"}] * event_count
    broker.append_messages("events", index, events, is_committed=is_committed)


def remove_records(batch):
    """Return the empty record batch that compaction keeps for an active producer."""
    return batch[:8] + struct.pack(">i", 49) + batch[12:57] + bytes(4)


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": PARTITION_COUNT}) as broker:

        def consume_transactions(user_id):
            expected_count = count_events(cluster) + PARTITION_COUNT
            for index in range(PARTITION_COUNT):
                append_transaction(broker, index, user_id)
            for _ in range(2):
                result = consume_until_end(cluster, broker.address, "--threads", 2)
                assert result.returncode == 0, result.stderr
                append_transaction(broker, 1, "aborted", is_committed=False)
            assert count_events(cluster) == expected_count

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        partitions = broker.topics["events"]
        consume_transactions("first")
        del partitions[2].batches[0], partitions[2].batch_end_offsets[0]
        del partitions[3].batches[1], partitions[3].batch_end_offsets[1]
        partitions[4].batches[0] = remove_records(partitions[4].batches[0])
        partitions[5].start_offset = 1
        truncated_partitions = copy.deepcopy(partitions)
        consume_transactions("second")
        for index in (0, 1):
            broker.topics["events"] = [*partitions[:index], truncated_partitions[index], *partitions[index + 1 :]]
            append_transaction(broker, index, "new", 9 if IS_CONTROL else 1)
            append_transaction(broker, index, "later")
            result = consume_until_end(cluster, broker.address, "--threads", 2)
            check(
                f'partition {index} of topic "events" was recreated or truncated' in result.stderr,
                f"consume skipped messages of partition {index}: exit {result.returncode}, {result.stderr!r}",
            )


run_case(case)
