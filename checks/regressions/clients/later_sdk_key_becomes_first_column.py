"""One `$os` message in a feed's first batch becomes the property's first column, so the nightly file with `OS` is refused.

Steps: declare `os`. Consume two messages with `userId` and `os`, and a third with `$os`. Load a file with `User ID` and `OS`.
Got: 'the columns "$os" and "OS" would both be the property "os"', also for every later load of such a file.
Expected: the load commits, as with 0637e08 and dad39a8. "A property remembers the first column that filled it" (docs/loading.md),
which is `os`.
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) now accepts both names in one batch and returns them in
sorted order, so `RecordSourceColumns` keeps `$os`. The refusal used to halve the batch, which let the first message decide.
Control: the third message arrives in a later batch.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case

FIELDS = {"timestamp": 1793520000, "event_type": "click"}


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"os": "string"}})[0] == 200
        messages = [{"userId": index, **FIELDS, column: "iOS"} for index, column in enumerate(["os", "os", "$os"])]
        for batch in [messages[:2], messages[2:]] if IS_CONTROL else [messages]:
            broker.append_messages("events", 0, batch)
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        path = cluster.write_file("nightly.csv", "User ID,Timestamp,Event Type,OS\n7,1793520000,click,iOS\n")
        result = cluster.run_command("load", "ads", path)
        check(result.returncode == 0, f"the load was refused: {result.stderr.strip()}")


run_case(case)
