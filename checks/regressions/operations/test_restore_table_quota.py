"""A restore accepts all the tables that the dataset of its backup had."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster

TABLE_COUNT = 202
HANDED_OVER_COUNT = 2


def put_table(cluster, index, owner):
    path = f"/v1/datasets/ads/tables/table-{index}?key=campaign&owner={owner}"
    status, reply = cluster.request(
        "PUT", path, "campaign,channel\nspring,search\n", {"Content-Type": "text/csv"}, timeout=90
    )
    assert status == 200, reply


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_with_handed_over_tables_can_be_restored(has_trigger):
    """Steps: one owner has 200 tables, and another has two. With the trigger, hand those two over to the first owner,
    which no quota stops. Take a backup, and restore it into a new cluster.
    """
    with Cluster(1) as cluster, Cluster(1) as new_cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
        cluster.run_checked_command("load", "ads", path)
        owners = ["etl-old"] * HANDED_OVER_COUNT + ["etl"] * (TABLE_COUNT - HANDED_OVER_COUNT)
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda pair: put_table(cluster, *pair), enumerate(owners)))
        for index in range(HANDED_OVER_COUNT if has_trigger else 0):
            put_table(cluster, index, "etl")
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        cluster.stop()
        result = new_cluster.run_command("restore", "ads", cluster.directory / "backup", timeout=170)
        if result.returncode != 0:
            pytest.fail(f"restore: expected exit code 0, actual {result.returncode}: {result.stderr.splitlines()[-1]}")
        assert len(new_cluster.request("GET", "/v1/datasets/ads/tables")[1]["tables"]) == TABLE_COUNT
