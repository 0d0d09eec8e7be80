"""After an upgrade, the first batch of a `userId` feed makes the dataset refuse the nightly file that created it.

Steps: with dad39a8, load a nightly file with `User ID` and `Cost ($)`, which creates the property `cost`, and send a batch
with `userId` and `cost`. Upgrade. Send the feed's next batch, and load the next night's file.
Got: 'the columns "cost" and "Cost ($)" would both be the property "cost"', for this and every later file.
Expected: the load commits. "A feed or file that filled the property before the upgrade is not refused" (CHANGELOG.md,
Upgrading from 0.3.0).
Cause: the batch records `cost` as the source column, with `is_first_writer` false. `list_new_columns`
(crates/server/src/http/source_columns.rs:132) spares only live batches from such an entry, and refuses every load.
Control: the feed has `user_id` and `event_type`.
Needs: USERSEQ_RELEASED_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def load_nightly_file(cluster, day):
    content = f"User ID,Timestamp,Event Type,Cost ($)\nana,{day} 09:00:00,click,2.50\n"
    return cluster.run_command("load", "ads", cluster.write_file(f"{day}.csv", content))


def send_batch(cluster, day):
    keys = {"user_id": "ben", "event_type": "click"} if IS_CONTROL else {"userId": "ben", "eventType": "click"}
    event = {**keys, "timestamp": f"{day}T10:00:00Z", "cost": 1.5}
    reply = cluster.request("POST", "/v1/datasets/ads/events", event, {"Content-Type": "application/x-ndjson"})
    assert reply[0] == 200, reply


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        for day in ["2026-11-01", "2026-11-02"]:
            load_nightly_file(cluster, day).check_returncode()
            send_batch(cluster, day)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        send_batch(cluster, "2026-11-03")
        result = load_nightly_file(cluster, "2026-11-03")
        check(result.returncode == 0, f"the nightly file is refused: {result.stderr}")


run_case(case)
