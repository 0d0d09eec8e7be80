"""Erased users that a restore or an override brings back, although the cluster knows of the erasure."""

import os
import signal
import subprocess
import time

import pytest

from faults.test_slow_disks_prevent_elections import LIBRARY_SOURCE
from support.harness import Cluster, get_binary_path, wait_until
from support.manual_cluster import ManualCluster

CONTENT = "user_id,timestamp,event_type\nana,2026-11-01,click\nben,2026-11-01,click\n"


@pytest.mark.parametrize("erased_dataset", ["ads", "copy"])
def test_refused_restore_leaves_no_erased_user(erased_dataset):
    """Steps: back up `ads` with an audience. Pause its restore into `copy` once that has the audience, erase a user from
    `erased_dataset`, and resume the restore, which is refused. Then export the audience of `copy`, and finish the restore
    with `--with-erased-users`.
    """
    with Cluster(1) as cluster:
        rows = "".join(f"user-{index},2026-11-01,click\n" for index in range(300_000))
        cluster.run_checked_command("load", "ads", cluster.write_file("a.csv", CONTENT + rows))
        audience_path = cluster.write_file("buyers.csv", "user_id\nana\nben\n")
        cluster.run_checked_command("audience", "import", "ads", "buyers", audience_path)
        backup_path = cluster.directory / "backup"
        cluster.run_checked_command("backup", "ads", backup_path, "--file-events", 1000)
        argv = [cluster.binary_path, "restore", "copy", backup_path, "--threads", 1, "--url", cluster.urls[0]]
        process = cluster.spawn_process(argv)
        wait_until(lambda: "buyers" in str(cluster.request("GET", "/v1/datasets/copy/tables")), 30, "the audience")
        process.send_signal(signal.SIGSTOP)
        cluster.run_checked_command("erase", erased_dataset, "ana", "--yes")
        process.send_signal(signal.SIGCONT)
        assert process.wait(120) != 0, "the restore has committed before the erasure"
        print((cluster.directory / "processes.log").read_text()[-400:])
        output_path = cluster.directory / "output.csv"
        result = cluster.run_command("audience", "export", "copy", "buyers", output_path)
        if result.returncode == 0 and "ana" in output_path.read_text():
            pytest.fail(f"the audience of the refused restore is {output_path.read_text()!r}")
        cluster.run_checked_command("restore", "copy", backup_path, "--with-erased-users")
        assert count_table_rows(cluster, "copy") == {"buyers": 2}


def count_table_rows(cluster, dataset):
    tables = cluster.request("GET", f"/v1/datasets/{dataset}/tables")[1]["tables"]
    return {table["name"]: table["row_count"] for table in tables}


def test_refused_resumption_drops_only_user_tables_of_unfinished_restore():
    """Steps: restore a backup with an audience and a lookup table while its file of events is missing. Erase a user from
    its source. Repeat that without and with `--with-erased-users`, twice, and then let the restore finish.
    """
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("a.csv", CONTENT))
        cluster.run_checked_command(
            "audience", "import", "ads", "buyers", cluster.write_file("b.csv", "user_id\nana\n")
        )
        table_path = cluster.write_file("c.csv", "event_type,label\nclick,Click\n")
        cluster.run_checked_command("table", "put", "ads", "labels", table_path, "--key", "event_type")
        backup_path = cluster.directory / "backup"
        cluster.run_checked_command("backup", "ads", backup_path)
        cluster.run_checked_command("erase", "ads", "ana", "--yes")
        part_path = next(backup_path.glob("part-*"))
        moved_path = part_path.rename(cluster.directory / "moved-part")
        for _ in range(2):
            assert cluster.run_command("restore", "copy", backup_path, "--with-erased-users").returncode != 0
            assert count_table_rows(cluster, "copy") == {"buyers": 1, "labels": 1}
            assert 'dropped the restored table "buyers"' in cluster.run_command("restore", "copy", backup_path).stderr
            assert count_table_rows(cluster, "copy") == {"labels": 1}
        moved_path.rename(part_path)
        cluster.run_checked_command("restore", "copy", backup_path, "--with-erased-users")
        cluster.run_checked_command("erase", "copy", "ben", "--yes")
        cluster.run_checked_command("erase", "copy", "--before", "2027-01-01T00:00:00Z", "--yes")
        assert cluster.run_command("restore", "copy", backup_path).returncode != 0
        assert count_table_rows(cluster, "copy") == {"buyers": 1, "labels": 1}


@pytest.mark.releases
@pytest.mark.parametrize("release", ["0.5.0", None])
def test_second_restore_of_earlier_release_is_refused_after_erasure(release):
    """Steps: restore a backup of `release` into a new cluster, whose sequences are lower than its snapshot. Erase a user
    there, drop the dataset, and restore it again.
    """
    with Cluster(1, binary_path=get_binary_path(release)) as source, Cluster(1) as cluster:
        for name in [*(f"other-{index}" for index in range(8)), "ads"]:
            source.run_checked_command("load", name, source.write_file("a.csv", CONTENT))
        source.run_checked_command("backup", "ads", source.directory / "backup")
        cluster.run_checked_command("restore", "ads", source.directory / "backup")
        cluster.run_checked_command("erase", "ads", "ana", "--yes")
        cluster.run_checked_command("dataset", "drop", "ads", "--yes")
        if cluster.run_command("restore", "ads", source.directory / "backup").returncode == 0:
            pytest.fail(f"the restore was accepted: {cluster.query('ads', {'type': 'count'})[1]['rows']}")


@pytest.mark.extended
@pytest.mark.parametrize("sync_delay_seconds", [1, 0])
def test_override_on_slow_disk_repeats_erasure(sync_delay_seconds):
    """Steps, on four nodes: kill a voter, erase a user, and kill the other two voters once the fourth node has seen that.
    Start the first with syncs of `sync_delay_seconds`, and override the quorum until that succeeds.
    """
    with ManualCluster(4, thread_count=1) as cluster:
        cluster.start_first_nodes(4)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click"), ("ben", 1790000000, "click")])
        time.sleep(3)
        nodes = sorted(cluster.request("GET", "/v1/cluster")[1]["nodes"], key=lambda it: (it["voter"], it["leader"]))
        non_voter, survivor, follower, leader = (cluster.urls.index(node["url"]) for node in nodes)
        cluster.kill_nodes(survivor)
        status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": ["ana"]}, index=leader)
        assert status == 200, reply
        wait_until(
            lambda: cluster.request("GET", "/v1/datasets/ads/deletions", index=non_voter)[1]["deletions"],
            5,
            "the erasure",
        )
        cluster.kill_nodes(follower, leader)

        library_path, flag_path = cluster.directory / "slow_sync.so", cluster.directory / "sync_delay_flag"
        source_path = cluster.write_file("slow_sync.c", LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        environment = {"LD_PRELOAD": str(library_path), "SYNC_DELAY_FLAG": str(flag_path)}
        cluster.start_node(survivor, {**os.environ, **environment, "SYNC_DELAY_MICROS": f"{sync_delay_seconds}000000"})
        time.sleep(3)
        flag_path.touch()
        arguments = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]]
        results = []
        wait_until(
            lambda: results.append(cluster.run_command(*arguments)) or results[-1].returncode == 0, 150, "override"
        )
        print([(result.returncode, result.stderr) for result in results])
        flag_path.unlink()
        for index in (follower, leader):
            cluster.start_node(index)
        sequence = cluster.send_rows("ads", [("cai", 1790000000, "click")], index=survivor, timeout=90)
        query = {"type": "users", "min_snapshot": sequence}
        wait_until(lambda: cluster.query("ads", query, index=survivor)[0] == 200, 60, "an answer")
        if "ana" in str(rows := cluster.query("ads", query, index=survivor)[1]["rows"]):
            pytest.fail(f"the erased user is back: {rows}")
