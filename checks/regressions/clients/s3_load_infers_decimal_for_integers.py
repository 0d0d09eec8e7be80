"""An S3 load makes a column of whole numbers a `decimal` if another object settles its thousands separator.

Steps: two objects with semicolons have the values `1.234` and `1.234.567`. One load creates the dataset.
Got: the values are right, but the property is a `decimal`, which cannot be changed.
Expected: an `integer`, as from a local directory: "the narrowest type that holds all its values" (docs/loading.md).
Cause: `collect_type_evidence` (crates/formats/src/infer.rs) resolves each object without the survey of the load.
Control: the same files are loaded from a local directory.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for key, value in {"day/1.csv": "1.234", "day/2.csv": "1.234.567"}.items():
            server.objects[key] = f"user_id;timestamp;event_type;views\nana;2026-11-01;report;{value}\n".encode()
            cluster.write_file(key, server.objects[key])
        result = cluster.run_command("load", "ads", f"{cluster.directory if IS_CONTROL else BUCKET_URL}/day/")
        assert result.returncode == 0, result.stderr
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(properties == {"views": "integer"}, f"expected an integer, got {properties}")


run_case(case)
