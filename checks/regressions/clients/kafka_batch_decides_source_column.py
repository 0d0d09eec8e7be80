"""If a feed's first batch has `Cost (€)` and then `Cost ($)`, the property takes the second and refuses the first for good.

Steps: declare `cost`. Consume a message with `Cost (€)` and, in the same batch, one with `Cost ($)`.
Got: the first message is the dead letter.
Expected: the second is, as in two batches. docs/loading.md: "A property remembers the first column that filled it".
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) records the alphabetically first column of a batch, and
only then refuses the batch.
Control: each message is consumed by itself.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    event = {"userId": "ana", "timestamp": "2026-11-01", "eventType": "click"}
    messages = [{**event, "Cost (€)": 5}, {**event, "Cost ($)": 7}]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        for batch in [messages[:1], messages[1:]] if IS_CONTROL else [messages]:
            broker.append_messages("events", 0, batch)
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        [row] = cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"]
        check(row["sum"] == 5, f"the first message has the cost 5, but the sum is {row['sum']}")


run_case(case)
