"""`consume` treats a valid, new message as invalid if its user has millions of stored events at its timestamp.

Steps: timestamps are dates. Load three million events of a shared id on one day, with unique URLs, the property `day` and no
`event_id`. Consume one more event of that id and day.
Got: the message goes to the dead-letter topic, and is never counted. dad39a8 stores it.
Expected: it is stored. A bot or a shared device can have ten million events.
Cause: the date in `day` makes the reload check fetch every event of that user and timestamp, which exceeds `MAX_RESPONSE_BYTES`
(crates/cluster/src/event_lookup.rs:69). `commit_messages` (crates/userseq/src/kafka/worker.rs) takes that 413 as a fault of the
message.
Control: `day` is no date.
Needs: polars, a build with `--features kafka`, and kafka_broker.py.
"""

import json

import polars as pl
from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 3_000_000
URL_FORMAT = "https://shop.example/products/running-shoes?utm_source=search&utm_medium=cpc&gclid={}"
DAY = "sunday" if IS_CONTROL else "2026-11-01"
EVENT = {"user_id": "anonymous", "timestamp": "2026-11-01", "event_type": "page_view", "day": DAY}


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.directory / "events.parquet"
        constants = {name: pl.lit(value) for name, value in EVENT.items()}
        pl.select(**constants, url=pl.format(URL_FORMAT, pl.int_range(EVENT_COUNT).hash())).write_parquet(path)
        cluster.run_command("load", "ads", path, check=True)
        broker.append_messages("events", 0, [{**EVENT, "url": "/checkout"}])
        result = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
        result.check_returncode()
        check(json.loads(result.stdout)["event_count"] == 1, f"the event is not stored: {result.stderr}")


run_case(case)
