"""`consume` makes a request for nearly every message if one has a refused field and the messages have optional fields.

Steps: 20,000 messages have `userId`, and a random half of 16 optional fields in camel case. One in a hundred has `cost%`,
which the dataset refuses beside `cost`. Run `consume` with `--dead-letter-topic`.
Got: about 1,200 messages a second.
Expected: about as fast as with fixed fields. "A consumer reads 0.5 to 0.6 million messages of 100 bytes per CPU second"
(docs/sources.md).
Cause: `find_refused_messages` (crates/userseq/src/kafka/refusals.rs) asks a node about each distinct set of columns, one after
another, and optional fields give almost every message its own set.
Control: every message has all 16 fields.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import json
import random
import time

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

MESSAGE_COUNT = 20_000
MAX_SECONDS = 7
OPTIONAL_FIELDS = [f"field{letter}x" for letter in "ABCDEFGHIJKLMNOP"]


def build_message(index, generator):
    message = {"userId": index, "timestamp": 1793520000, "eventType": "view", "eventId": index}
    message["cost%" if index % 100 == 99 else "cost"] = 1
    return message | {name: 1 for name in OPTIONAL_FIELDS if index == 0 or IS_CONTROL or generator.random() < 0.5}


def case():
    generator = random.Random(1)
    messages = [build_message(index, generator) for index in range(MESSAGE_COUNT)]
    with Cluster(3) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        cluster.run_command("load", "ads", cluster.write_file("first.ndjson", json.dumps(messages[0])), check=True)
        for start in range(0, MESSAGE_COUNT, 1000):
            broker.append_messages("events", 0, messages[start : start + 1000])
        start_time = time.monotonic()
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        seconds = time.monotonic() - start_time
        assert count_events(cluster) == MESSAGE_COUNT * 99 // 100
        print(f"{MESSAGE_COUNT} messages took {seconds:.1f} s")
        check(seconds <= MAX_SECONDS, f"expected at most {MAX_SECONDS} s, got {seconds:.1f}")


run_case(case)
