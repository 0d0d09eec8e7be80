"""The nodes of a zone that can connect only to each other are declared down."""

import tempfile
import time

import pytest

from support.harness import wait_until
from support.history_cluster import NamespaceCluster

NODE_COUNT = 24
# docs/failures.md states 3 to 11 s.
DETECTION_TIMEOUT_SECONDS = 40


class ThreeSeedCluster(NamespaceCluster):
    """Has one node of each zone in `--join`, as docs/operations.md shows."""

    def start_node(self, node):
        nodes, self.nodes = self.nodes, self.nodes[:3]
        try:
            super().start_node(node)
        finally:
            self.nodes = nodes


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("has_trigger", [True, False])
def test_zone_without_outbound_connections_is_declared_down(has_trigger):
    """Steps: drop the connections that the nodes of one zone open to the other zones. Without the trigger, also drop those
    that they open to each other. The connections that the other zones open work.
    """
    with tempfile.TemporaryDirectory() as directory, ThreeSeedCluster(directory, NODE_COUNT, thread_count=1) as cluster:
        wait_until(lambda: len(cluster.find_nodes("voter")) == 5, 60, "five voters")
        (leader,) = cluster.find_nodes("leader")
        zone = next(zone for zone in "abc" if zone != leader.zone)
        cut_nodes = [node for node in cluster.nodes if node.zone == zone]
        targets = [node for node in cluster.nodes if node.zone != zone or not has_trigger]
        cluster.set_rules(cluster.build_cut_rules(cut_nodes, targets))

        deadline = time.monotonic() + DETECTION_TIMEOUT_SECONDS
        while True:
            entries = leader.send_request("GET", "/v1/cluster")[1]["nodes"]
            down_count = sum(entry["state"] == "down" for entry in entries)
            if down_count == len(cut_nodes):
                break
            if time.monotonic() > deadline:
                pytest.fail(
                    f"expected {len(cut_nodes)} nodes down after {DETECTION_TIMEOUT_SECONDS} s, got {down_count}"
                )
            time.sleep(1)
