"""A prefix in S3 is read in the order of a directory, which decides the row that a conflict keeps."""

import pytest

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server


@pytest.mark.parametrize("second_name", ["events-late", "events_late"])
def test_prefix_keeps_same_row_as_directory(second_name):
    """The trigger is a name that extends another with a character that sorts before `/`."""
    with S3Server() as server, Cluster(1, ["--allow-location", BUCKET_URL]) as cluster:
        for name, revenue in [("events", 1), (second_name, 2)]:
            content = f"user_id,timestamp,event_type,event_id,revenue\nana,2026-11-01,purchase,1,{revenue}\n"
            server.objects[f"day/{name}/part.csv"] = content.encode()
            cluster.write_file(f"day/{name}/part.csv", content)
        revenues = {}
        for dataset_name, location in [("directory", cluster.directory / "day"), ("prefix", f"{BUCKET_URL}/day/")]:
            cluster.run_checked_command("load", dataset_name, location, "--on-conflict", "keep-first")
            revenues[dataset_name] = cluster.query(dataset_name, {"type": "count", "sum": "revenue"})[1]["rows"][0][
                "sum"
            ]
    if revenues != {"directory": 1, "prefix": 1}:
        pytest.fail(f"revenue: expected 1 from both locations, actual {revenues}")
