"""In a Kafka message, the string "1.250" is a fraction although another message has "12.750.000" in that property.

Steps: consume these two values of a `decimal` property. With --control, pass `--decimal-separator comma`.

Got: the prices 1.25 and 12750000.
Expected: 1250 and 12750000, as from a file of the messages.

Cause: `consume` sets `has_independent_rows` (crates/userseq/src/commands/consume.rs), since a topic may have several producers.
Needs: a build with `--features kafka`.
"""

import json
import subprocess

from kafka_broker import KafkaBroker, build_consume_command

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    row = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy"}
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, [{**row, "price": price} for price in ("12.750.000", "1.250")])
        options = ["--decimal-separator", "comma"] if IS_CONTROL else []
        command = build_consume_command(cluster, broker.address, "--until-end", *options)
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
        query = {"type": "count", "breakdown": ["price"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        prices = sorted(row["group"][0] for row in cluster.query("ads", query)[1]["rows"])
        check(prices == [1250, 12_750_000], f"the prices are {prices}")


run_case(case)
