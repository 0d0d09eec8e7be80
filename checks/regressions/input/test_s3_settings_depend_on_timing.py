"""A load of the same S3 objects has the same outcome, whichever object is read first."""

import time

import pytest

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server

HEADER = "user_id,timestamp,event_type,event_id\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_user_ids_do_not_depend_on_latency_of_objects(has_trigger):
    """Steps: load two objects into two datasets, each time with a delay in the download of another object.

    One has the id `7.0`, and the other `"7.0"`, for which a local load is refused. Without the trigger, both have `7.0`.
    """
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        user_id = '"7.0"' if has_trigger else "7.0"
        server.objects["in/a.csv"] = f"{HEADER}7.0,2026-11-01,click,1\n".encode()
        server.objects["in/b.csv"] = f"{HEADER}{user_id},2026-11-02,click,2\n".encode()
        outcomes = []
        for dataset, delayed_key in [("first", "in/a.csv"), ("second", "in/b.csv")]:
            server.intercept_request = lambda handler, key=delayed_key: time.sleep(1 if handler.key == key else 0)
            result = cluster.run_command("load", dataset, f"{BUCKET_URL}/in/")
            assert result.returncode == 0 or has_trigger, result.stderr
            outcomes.append(cluster.query(dataset, {"type": "users"})[1]["rows"] if result.returncode == 0 else None)
        if outcomes[0] != outcomes[1]:
            pytest.fail(f"expected equal users or two refusals, found {outcomes}")
