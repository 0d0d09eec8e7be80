"""`consume` treats a valid, new message as invalid if its filtered reload lookup exceeds 256 MiB.

Steps: timestamps are dates. Load 300,000 events of a shared id on one day, with unique URLs of 1 KB and no `event_id`. Consume one
more event of that id and day, whose `url` is the number `101.0`.
Got: the message goes to the dead-letter topic, and is never counted.
Expected: it is stored. A bot or a shared device can have ten million events.
Cause: `ReloadFilter` ignores a column with a second reading, so all stored events match, which exceeds `MAX_RESPONSE_BYTES`
(crates/cluster/src/event_lookup.rs). `commit_messages` (crates/userseq/src/kafka/worker.rs) takes that 413 as a fault of the message.
Control: its `url` is `/checkout`.
Needs: polars, a build with `--features kafka`, and kafka_broker.py.
"""

import json

import polars as pl
from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 300_000
URL_FORMAT = "https://shop.example/?gclid={}&state=" + "x" * 1000
EVENT = {"user_id": "anonymous", "timestamp": "2026-11-01", "event_type": "page_view"}


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.directory / "events.parquet"
        constants = {name: pl.lit(value) for name, value in EVENT.items()}
        pl.select(**constants, url=pl.format(URL_FORMAT, pl.int_range(EVENT_COUNT).hash())).write_parquet(path)
        cluster.run_command("load", "ads", path, check=True)
        broker.append_messages("events", 0, [{**EVENT, "url": "/checkout" if IS_CONTROL else 101.0}])
        result = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
        result.check_returncode()
        is_stored = json.loads(result.stdout)["event_count"] == 1
        assert is_stored or "cannot be checked for duplicates" in result.stderr, result.stderr
        check(is_stored, f"the event is not stored: {result.stderr}")


run_case(case)
