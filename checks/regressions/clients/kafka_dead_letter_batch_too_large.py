"""Small invalid messages stop the consumer on every start if the dead-letter topic's max.message.bytes is below 1 MB.

Steps: the brokers accept record batches of up to 256 KiB. Producers begin to send an undeclared property, so 2,000 messages of
about 400 bytes are invalid. `consume --until-end --dead-letter-topic invalid` runs three times.
Got: every run exits with 1, "cannot write to dead-letter topic ... MessageSizeTooLarge". The valid message behind them is never
committed. Messages that get through on their second attempt lose their key and headers.
Expected: each message goes to the dead-letter topic whole, since each is far below the limit.
Cause: Kafka applies max.message.bytes to a record batch, and librdkafka fails all messages of a refused batch without splitting it.
crates/userseq/src/kafka/dead_letter.rs:29 lets batches grow to `batch.size` (1,000,000 bytes), and line 45 takes the error as that
of one message, and sends all 1,024 again at once.
Control: the brokers have Kafka's default limit of 1,048,588 bytes.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

INVALID_MESSAGE_COUNT, PRODUCER_BATCH_SIZE = 2000, 100


def case():
    max_batch_bytes = 1_048_588 if IS_CONTROL else 256 << 10
    with Cluster() as cluster, KafkaBroker({"events": 1, "invalid": 1}, max_batch_bytes) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        for _ in range(INVALID_MESSAGE_COUNT // PRODUCER_BATCH_SIZE):
            broker.append_messages("events", 0, [{**event, "referrer": "x" * 300}] * PRODUCER_BATCH_SIZE)
        broker.append_messages("events", 0, [event])
        for _ in range(3):
            outcome = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
            print(f"exit {outcome.returncode}, stderr ends with {outcome.stderr[-120:]!r}")
            if outcome.returncode == 0:
                break
        whole_offsets = {
            headers["userseq-offset"]
            for _, _, headers in broker.list_messages("invalid")
            if "userseq-original-bytes" not in headers
        }
        check(
            count_events(cluster) == 1 and len(whole_offsets) == INVALID_MESSAGE_COUNT,
            f"{len(whole_offsets)} of {INVALID_MESSAGE_COUNT} messages have a whole dead letter, and {count_events(cluster)} of 1 events are committed",
        )


run_case(case)
