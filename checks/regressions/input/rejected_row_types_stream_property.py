"""A row that `ingest --rejected-rows` skips decides the type of an `unknown` property for the rest of the stream.

Steps: pipe one invalid row, and once it has been read, a valid one. The invalid row is a repeated header line, as from
`cat *.csv`, before the value `19.99`; or has a bad timestamp and the value `5`, before the value `spring`.
Got: the property becomes a `string` with "19.99", so it can never be summed; and every row with text is skipped.
Expected: the decimal 19.99 and the string "spring", as on dad39a8.
Cause: `infer_type` (crates/formats/src/binding.rs:114) stores the type in `stream_types` before the row is known to be
valid. Earlier builds kept such a type only for the rest of its chunk.
Control: the invalid row has no value.
"""

import json
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADER = "user_id,timestamp,event_type,value\n"


def ingest_values(cluster, dataset, invalid_row, value):
    assert cluster.request("PUT", f"/v1/datasets/{dataset}", {"properties": {"value": "unknown"}})[0] == 200
    rejected_path = cluster.directory / f"{dataset}.ndjson"
    argv = [get_binary_path(), "ingest", dataset, "--url", cluster.urls[0], "--rejected-rows", rejected_path]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdin.write(HEADER + "ana,2026-11-01,click,\n" + ("ben,bad,click,\n" if IS_CONTROL else invalid_row))
        process.stdin.flush()
        time.sleep(2)
        output, _ = process.communicate(f"cho,2026-11-01,buy,{value}\n")
    query = {"type": "count", "breakdown": ["value"], "min_snapshot": json.loads(output)["sequence"]}
    return [row["group"][0] for row in cluster.query(dataset, query)[1]["rows"] if row["group"] != [None]]


def case():
    with Cluster(1) as cluster:
        values = [
            ingest_values(cluster, "revenues", HEADER, "19.99"),
            ingest_values(cluster, "campaigns", "ben,bad,click,5\n", "spring"),
        ]
        check(values == [[19.99], ["spring"]], f"the stored values are {values}")


run_case(case)
