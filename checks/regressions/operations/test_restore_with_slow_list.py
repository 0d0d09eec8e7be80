"""A resumed restore does not depend on the snapshot of a list of tables that took long to arrive."""

import time

import pytest

from support.harness import Cluster, wait_until
from support.tcp_proxy import TcpProxy

CONTENT = "user_id,timestamp,event_type\nana,2026-11-01,click\n"


class SlowListProxy(TcpProxy):
    """Holds the first list of tables until writes to another dataset have made its snapshot expire."""

    def __init__(self, cluster):
        super().__init__(cluster.urls[0])
        self.cluster, self.has_delayed = cluster, False

    def forward_response(self, chunk, client):
        if b'"sequences"' in chunk and not self.has_delayed:
            query = {
                "type": "count",
                "snapshot": self.cluster.request("GET", "/v1/datasets/copy/tables")[1]["snapshot"],
            }
            self.cluster.run_checked_command("load", "other", self.cluster.write_file("other.csv", CONTENT))
            time.sleep(80)
            wait_until(lambda: self.cluster.query("copy", query)[0] == 410, 5, "the expiry of the snapshot")
            self.has_delayed = True
        client.sendall(chunk)


@pytest.mark.slow
def test_resumed_restore_outlasts_snapshot_of_table_list():
    """Steps: restore a backup while its file of events is missing. Put that back, and resume through the proxy."""
    with Cluster(1) as cluster, SlowListProxy(cluster) as proxy:
        cluster.run_checked_command("load", "ads", cluster.write_file("a.csv", CONTENT))
        cluster.run_checked_command(
            "audience", "import", "ads", "buyers", cluster.write_file("b.csv", "user_id\nana\n")
        )
        backup_path = cluster.directory / "backup"
        cluster.run_checked_command("backup", "ads", backup_path)
        part_path = next(backup_path.glob("part-*"))
        moved_path = part_path.rename(cluster.directory / "moved-part")
        assert cluster.run_command("restore", "copy", backup_path).returncode != 0
        moved_path.rename(part_path)
        result = cluster.run_command("restore", "copy", backup_path, "--url", proxy.url, timeout=200)
        assert proxy.has_delayed
        assert result.returncode == 0, result.stderr
