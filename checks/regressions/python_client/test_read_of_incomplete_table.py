"""Python warns when it reads a table whose rows an operator has abandoned."""

import warnings
from pathlib import Path

import pytest
import userseq

from support.harness import Cluster, wait_until

ROW_COUNT = 1000


def test_read_table_warns_of_lost_rows():
    """Steps: one node with a user table. Truncate one of its run files, restart, and run `cluster abandon-data`."""
    with Cluster(1, node_options=["--flush-interval", "1s"]) as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        path = cluster.write_file("crm.csv", "user_id,country\n" + "".join(f"u{n},de\n" for n in range(ROW_COUNT)))
        cluster.run_checked_command("table", "put", "ads", "crm", path, "--key", "user_id")
        data_directory = Path(cluster.nodes[0]["data_dir"])
        wait_until(lambda: not any((data_directory / "slices").iterdir()), 60, "the truncation of the log")
        cluster.kill_nodes(0)
        min(data_directory.glob("replicas/*/*.run")).write_bytes(b"")
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        cluster.run_checked_command("cluster", "abandon-data", "--accept-data-loss")
        wait_until(lambda: cluster.request("GET", "/v1/datasets/ads/tables/crm/export")[0] == 200, 30, "an export")
        assert "warning" in cluster.run_checked_command("table", "export", "ads", "crm", path).stderr

        with warnings.catch_warnings(record=True) as records:
            warnings.simplefilter("always")
            row_count = client.read_table("ads", "crm").num_rows
    assert row_count < ROW_COUNT
    if not any("abandon" in str(record.message) for record in records):
        pytest.fail(f"read_table returned {row_count} of {ROW_COUNT} rows without a warning")
