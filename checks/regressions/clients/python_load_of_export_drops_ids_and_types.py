"""Python's `load` of what `read_events` returned drops event ids such as `NA`, and the types of properties without a value.

Steps: a live batch has an event with the id `"NA"`; `revenue` is a `decimal` and still null. `load` copies `read_events` to a new
dataset, into which the feed then repeats the event.
Got: the copy has no id, so the event counts twice, and `revenue` is `unknown`. Loading the table into its own dataset is refused.
Expected: an identical dataset, as from `userseq export` and `userseq load`: "Every format reads back with the same values"
(docs/loading.md).
Cause: `convert_index` (python/src/userseq/_frames.py) removes the metadata `userseq.event_order`, by which a node recognises an
export (`Layout::is_export`), and `infer_properties` ignores it.
Control: the copy is made with `userseq export` and `userseq load`.
"""

import json

from userseq import Client, Count

from harness import IS_CONTROL, Cluster, check, run_case

EVENT = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": "NA"}


def count_after_event(cluster, client, dataset):
    headers = {"Content-Type": "application/x-ndjson"}
    commit = cluster.request("POST", f"/v1/datasets/{dataset}/events", json.dumps(EVENT), headers)[1]
    return client.query(dataset, Count(min_snapshot=commit["sequence"])).rows[0]["events"]


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("ads", {"revenue": "decimal"})
        assert count_after_event(cluster, client, "ads") == 1
        if IS_CONTROL:
            path = cluster.directory / "ads.parquet"
            for arguments in [("export", "ads", path), ("load", "copy", path)]:
                cluster.run_command(*arguments).check_returncode()
        else:
            client.load("copy", client.read_events("ads"))
        event_count, properties = count_after_event(cluster, client, "copy"), client.get_dataset("copy").properties
        check(
            event_count == 1 and properties == {"revenue": "decimal"},
            f"the copy has {event_count} events, expected 1, and the properties {properties}",
        )


run_case(case)
