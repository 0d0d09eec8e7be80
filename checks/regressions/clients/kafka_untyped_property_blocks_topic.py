"""Two messages that give an untyped property different types stop the consumer on every start, dead letters or not.

Steps: the dataset's property `coupon` has the type `unknown`, as any column has that was empty in the first load. The
topic has `"coupon": 10` followed by `"coupon": "SAVE10"`, among 100 messages without it.
`consume --until-end --dead-letter-topic invalid` runs three times.
Got: every run exits with 1. The error names no partition or offset. No event is committed and no dead letter is written.
Expected: the valid messages are committed, and a message that does not fit goes to the dead-letter topic.
Cause: crates/userseq/src/kafka/decode.rs:36 halves a group that fails, and each half infers its own type, so both messages
count as valid. `encode_live_body` then fails for the whole batch (crates/userseq/src/kafka/worker.rs:74 and :79).
Control: `coupon` is declared as `integer`.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster() as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        first_file = cluster.write_file(
            "first.csv",
            f"user_id,timestamp,event_type,coupon\nana,2026-11-01T09:00:00Z,view,{'5' if IS_CONTROL else ''}\n",
        )
        assert cluster.run_command("load", "ads", first_file).returncode == 0
        events = [
            {
                "user_id": f"user{index}",
                "timestamp": "2026-11-01T10:00:00Z",
                "event_type": "purchase",
                "event_id": index,
            }
            for index in range(102)
        ]
        events[10]["coupon"], events[80]["coupon"] = 10, "SAVE10"
        broker.append_messages("events", 0, events)
        for _ in range(3):
            outcome = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
            print(f"exit {outcome.returncode}, stderr {outcome.stderr!r}")
            if outcome.returncode == 0:
                break
        committed_count, dead_letter_count = count_events(cluster) - 1, len(broker.list_messages("invalid"))
        check(
            outcome.returncode == 0 and committed_count >= 100 and committed_count + dead_letter_count >= 102,
            f"after three runs, {committed_count} of 102 messages are committed and {dead_letter_count} are dead letters",
        )


run_case(case)
