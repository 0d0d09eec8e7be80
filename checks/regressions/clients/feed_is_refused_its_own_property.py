"""After the upgrade, one file with `Revenue ($)` stops the Kafka feed that has always filled `revenue`, and no advised fix works.

Steps: with USERSEQ_RELEASED_BIN, declare `revenue`, and consume messages with `userId` and `revenue`. Upgrade, load a file with
`User ID` and `Revenue ($)`, and consume further messages, without and with `--rename revenue=revenue`.
Got: every message is invalid: "map "revenue" to that property or to a new one with --rename, or declare a property of its name".
The property of that name exists, and the rename changes nothing. With `--dead-letter-topic`, the whole feed goes there.
Expected: a column with exactly the name of a property fills it, at least with the advised rename; or the file is refused.
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) also refuses the property's own name, and an upgraded dataset has
no record of its columns. `is_restyled_column` (crates/formats/src/names.rs) takes a rename to the same name for none.
Control: the file has `Revenue`.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def create_event(user_id):
    return {"userId": user_id, "timestamp": "2026-11-01T10:00:00Z", "eventType": "buy", "revenue": 5}


def case():
    old_path = get_binary_path("USERSEQ_RELEASED_BIN")
    with Cluster(1, binary_path=old_path) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"revenue": "integer"}})[0] == 200
        broker.append_messages("events", 0, [create_event("ana")])
        options = ["--brokers", broker.address, "--topic", "events", "--until-end"]
        cluster.run_command("consume", "ads", *options).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        column = "Revenue" if IS_CONTROL else "Revenue ($)"
        path = cluster.write_file("sheet.csv", f"User ID,timestamp,event_type,{column}\nben,2026-11-02,buy,6\n")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
        broker.append_messages("events", 0, [create_event("cho")])
        result = consume_until_end(cluster, broker.address)
        if result.returncode != 0:
            result = consume_until_end(cluster, broker.address, "--rename", "revenue=revenue")
        check(result.returncode == 0, f"the feed is refused, also with --rename: {result.stderr.strip()}")


run_case(case)
