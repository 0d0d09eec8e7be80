"""A Kafka message that is invalid anyway diverts later valid messages, or stops the consumer on every start.

Steps: consume with --dead-letter-topic. One message has a bad timestamp and the price "3,5". The valid messages have
the prices "0.75", "1.250" and "2.125"; in a second run only the last two.
Got: every later price with three places goes to the dead-letter topic until the process ends. In the second run
`consume` exits with 1 and commits nothing, also when it is started again.
Expected: one dead letter and all valid messages stored, as on dad39a8. No stored value has a decimal comma.
Cause: `choose_reading` (crates/formats/src/parse/cell.rs:243-246) adds each number to `StreamEvidence` before its row
is known to be valid, and nothing removes it. `record_id` does the same for the ids `07` and `7.0` in `ingest`.
Control: the invalid message has the price "3".
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import json
import subprocess

from kafka_broker import KafkaBroker, build_consume_command

from harness import IS_CONTROL, Cluster, check, run_case


def count_consumed_events(prices):
    messages = [{"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "price": price} for price in prices]
    messages.insert(1, {**messages[0], "timestamp": "bad", "price": "3" if IS_CONTROL else "3,5"})
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, messages)
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        runs = [subprocess.run(command, capture_output=True, text=True, timeout=60) for _ in range(2)]
        return sum(json.loads(run.stdout)["event_count"] for run in runs if run.returncode == 0)


def case():
    counts = [count_consumed_events(prices) for prices in (["0.75", "1.250", "2.125"], ["1.250", "2.125"])]
    check(counts == [3, 2], f"of [3, 2] valid messages, {counts} are stored")


run_case(case)
