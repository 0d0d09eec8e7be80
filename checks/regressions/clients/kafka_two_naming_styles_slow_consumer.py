"""`consume` takes many times the CPU time if one producer of a topic writes `userId` and another `user_id`.

Steps: consume 200,000 messages with `user_id` into a dataset of 40 properties, and then 200,000 of which a random half has
`userId`. Compare the CPU time of the two commands.
Got: the second takes over ten times as long. With dad39a8 both take the same time.
Expected: similar times. "A consumer reads 0.5 to 0.6 million messages of 100 bytes per CPU second" (docs/sources.md), and
"A topic may have several producers" (docs/loading.md). A feed that 0.3.0 kept up with falls behind after the upgrade.
Cause: `decode_messages` (crates/userseq/src/kafka/decode.rs) cuts a batch at each change of style. Each run of about
two messages gets its own stream, copies of the schema, `EventBatch` and Arrow record batch. Their padding then exceeds
`MAX_CELL_COUNT` (kafka/worker.rs), so the messages are halved and parsed again, several times over.
Control: all messages of the second run have `userId`.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import random
import resource

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

MESSAGE_COUNT = 200_000
MAX_RATIO = 5


def measure_cpu_seconds(cluster, broker, first_index, id_columns):
    generator = random.Random(1)
    fields = {"timestamp": 1793520000, "event_type": "click", "campaign": "spring"}
    for start in range(first_index, first_index + MESSAGE_COUNT, 1000):
        indexes = range(start, start + 1000)
        messages = [{generator.choice(id_columns): index, "event_id": index, **fields} for index in indexes]
        broker.append_messages("events", 0, messages)
    start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    consume_until_end(cluster, broker.address).check_returncode()
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_seconds


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        properties = dict.fromkeys(["campaign", *(f"property_{index}" for index in range(39))], "string")
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        uniform_seconds = measure_cpu_seconds(cluster, broker, 0, ["user_id"])
        id_columns = ["userId"] if IS_CONTROL else ["user_id", "userId"]
        mixed_seconds = measure_cpu_seconds(cluster, broker, MESSAGE_COUNT, id_columns)
        assert count_events(cluster) == 2 * MESSAGE_COUNT
        description = f"{mixed_seconds:.2f} CPU seconds with {id_columns}, and {uniform_seconds:.2f} with user_id"
        print(description)
        check(mixed_seconds < MAX_RATIO * uniform_seconds, description)


run_case(case)
