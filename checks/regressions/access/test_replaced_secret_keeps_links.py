"""The link and the schedule of a token end when a new secret invalidates that token."""

import time

import pytest

from support.harness import wait_until
from support.s3_server import BUCKET_URL, S3Server
from support.secured_cluster import SecuredCluster

DATASET_PATH = "/v1/datasets/ads"


def replace_secret(cluster):
    cluster.stop()
    cluster.secret_path.unlink()
    cluster.start_options = []
    cluster.start()


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("grant", ["link", "schedule"])
def test_grant_ends_with_secret_of_its_token(grant, has_trigger):
    """Steps: create a link and a schedule, and restart the cluster with a new secret, as after a leak of the old one.

    Without the trigger, the token is revoked instead.
    """
    with S3Server() as server, SecuredCluster(1, node_options=["--allow-output", BUCKET_URL]) as cluster:
        token = cluster.create_token("former", "admin")
        cluster.send_checked(token, "PUT", DATASET_PATH, {"properties": {}})
        cluster.send_checked(token, "PUT", f"{DATASET_PATH}/reports/sales", {"query": {"type": "count"}})
        link_path = cluster.send_checked(token, "POST", f"{DATASET_PATH}/reports/sales/link")["path"]
        definition = {"every": "1s", "output": {"report": "sales", "location": f"{BUCKET_URL}/out"}}
        cluster.send_checked(token, "PUT", f"{DATASET_PATH}/schedules/sales", definition)
        wait_until(lambda: server.objects, 30, "the first file")
        if has_trigger:
            replace_secret(cluster)
        else:
            environment = {"USERSEQ_TOKEN": cluster.create_token("operator", "admin")}
            cluster.run_checked_command("token", "revoke", "former", environment=environment)
        assert cluster.send_with_token(token, "GET", DATASET_PATH)[0] == 401
        time.sleep(2)
        object_count = len(server.objects)
        time.sleep(4)
        if grant == "link" and (reply := cluster.send_with_token(None, "GET", link_path))[0] != 401:
            pytest.fail(f"expected 401 for the link of an invalid token, found {reply}")
        if grant == "schedule" and (new_count := len(server.objects) - object_count):
            pytest.fail(f"expected no file from the schedule of an invalid token, found {new_count}")
