"""A live event with an empty or padded string counts twice once the nightly CSV file has it too.

Steps: send three live events without ids, whose `keyword` is "", "shoes " and "boots". Write the same rows with Python's `csv`
module, which writes them as pandas does, and load that file.
Got: exit 0 without a warning, and 5 events. The file's values are null and "shoes", so they are other events.
Expected: 3 events, or a refusal. docs/loading.md: loading a file twice adds nothing "in whatever format", and "a write looks up
every row that has a second reading, and is refused if the dataset has it in that reading only".
Cause: `RespellingLog::add_text` (crates/formats/src/respellings.rs) records no second reading for an empty CSV field, an empty
string, or a field whose spaces were dropped.
Control: the keywords are null, "shoes" and "boots".
"""

import csv
import json

from harness import IS_CONTROL, Cluster, check, run_case

KEYWORDS = [None, "shoes", "boots"] if IS_CONTROL else ["", "shoes ", "boots"]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"keyword": "string"}})[0] == 200
        events = [
            {"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "keyword": keyword}
            for index, keyword in enumerate(KEYWORDS)
        ]
        body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
        assert status == 200, reply
        path = cluster.directory / "nightly.csv"
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([events[0].keys(), *(event.values() for event in events)])
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
        query = {"type": "count", "breakdown": ["keyword"], "min_snapshot": reply["sequence"]}
        counts = {row["group"][0]: row["events"] for row in cluster.query("ads", query)[1]["rows"]}
        check(sum(counts.values()) == len(events), f"{len(events)} clicks count as {counts}")


run_case(case)
