"""The JSON number 0.75 does not prove the fraction, so one stray "3,5" stops a consumer despite --dead-letter-topic.

Steps: consume the prices 0.75 (a JSON number), "1.250", "3,5" and "2.125".
Got: `consume` exits with 1 and commits nothing. dad39a8 stores all four.
Expected: the consumer continues, since "no Kafka message contradicts another" (docs/loading.md, Streams).
Cause: the messages of a consumer shared one `StreamEvidence`, in which a JSON number proves no separator.
Control: the first price is the string "0.75".
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import subprocess

from kafka_broker import KafkaBroker, build_consume_command

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    prices = ["0.75" if IS_CONTROL else 0.75, "1.250", "3,5", "2.125"]
    messages = [{"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "price": price} for price in prices]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, messages)
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        check(result.returncode == 0, f"consume stopped: {result.stderr}")


run_case(case)
