"""Clients within the limit on connections must leave a node the file descriptors that its store needs."""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from support.manual_cluster import ManualCluster

DESCRIPTOR_LIMIT = 1024
# The documented limit is 480.
CONNECTION_COUNT = 470
# Their files take about 160 descriptors.
DATASET_COUNT = 24
BODY = b"user_id,timestamp,event_type\nana,1790000000,view\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_node_stays_in_service_beside_slow_senders(has_trigger):
    """The trigger is a pause of 3 s within each body, instead of before each request."""
    with ManualCluster(1) as cluster, ExitStack() as stack:
        node_arguments = ["--data-dir", cluster.get_data_directory(0), "--listen", cluster.addresses[0], "--threads", 2]
        cluster.spawn_process(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", cluster.binary_path, "node", *node_arguments])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        rows = "".join(f"{index},1790000000,view\n" for index in range(5000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        with ThreadPoolExecutor(DATASET_COUNT) as pool:
            list(pool.map(lambda index: cluster.run_checked_command("load", f"d{index}", path), range(DATASET_COUNT)))

        connections = [http.client.HTTPConnection(cluster.addresses[0], timeout=60) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            stack.enter_context(closing(connection)).connect()
            connection.putrequest("POST", "/v1/datasets/ads/events")
            connection.putheader("Content-Type", "text/csv")
            connection.putheader("Content-Length", str(len(BODY)))
            if has_trigger:
                connection.endheaders(BODY[:-1])
        time.sleep(3)
        for connection in connections:
            if has_trigger:
                connection.send(BODY[-1:])
            else:
                connection.endheaders(BODY)
            if (response := connection.getresponse()).status != 200:
                pytest.fail(f"expected status 200, actual {response.status}: {response.read()}")
            connection.close()
