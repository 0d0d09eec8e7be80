"""A load from S3 infers the type of the property `eventId` from only some objects, and then refuses the others.

Steps: in a.ndjson a row has `event_id` and the `eventId` 5. In b.ndjson one row has `event_id`, and the next only the
`eventId` "gala". Load both from S3 into a new dataset.
Got: `column "eventId", value "gala": expected a value of type integer`.
Expected: a `string` property, as from local files and as on dad39a8 (docs/loading.md: Types).
Cause: `Survey::run` (crates/formats/src/survey.rs) takes `eventId` for the id in an object in which no row has both
names, so its values are no evidence. `ObjectLoad::infer_schema` (crates/userseq/src/commands/load_objects.rs) does not
collect the evidence again once another object has made it a property.
Control: the files are local.
"""

import json

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

EVENT = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "sale"}
FILES = {"a": [{"event_id": "a", "eventId": 5}], "b": [{"event_id": "b"}, {"eventId": "gala"}]}


def case():
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for name, rows in FILES.items():
            key, content = f"ads/{name}.ndjson", "".join(json.dumps(EVENT | row) + "\n" for row in rows).encode()
            server.objects[key] = content
            cluster.write_file(key, content)
        result = cluster.run_command("load", "ads", cluster.directory / "ads" if IS_CONTROL else f"{BUCKET_URL}/ads/")
        check(result.returncode == 0, f"the load failed: {result.stderr.strip()}")


run_case(case)
