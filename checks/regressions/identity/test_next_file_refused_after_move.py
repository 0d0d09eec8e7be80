"""A series of `ingest FILE` in which every row has an `event_id` goes on after a restore and after an upgrade."""

import pytest

from support.harness import Cluster, get_binary_path, wait_until


def ingest_day(cluster, dataset_name, day):
    content = "user_id,timestamp,event_type,event_id,order_id\n" + "".join(
        f"user-{day}-{index},2026-11-0{day}T10:00:00Z,purchase,event-{day}-{index},{order_id}\n"
        for index, order_id in enumerate([f"order-{day}", ""])
    )
    return cluster.run_command("ingest", dataset_name, cluster.write_file(f"day{day}.csv", content))


def ingest_first_days(cluster):
    cluster.run_checked_command("dataset", "put", "ads", "order_id=string", "--key", "order_id")
    assert [ingest_day(cluster, "ads", day).returncode for day in (1, 2)] == [0, 0]


def check_next_day(cluster, dataset_name):
    if (result := ingest_day(cluster, dataset_name, 3)).returncode != 0:
        pytest.fail(f"expected exit code 0, actual {result.returncode}: {result.stderr}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_next_day_is_accepted_after_restore(cluster, has_trigger):
    """Steps: ingest two days whose key is sometimes null, and a third: into a restored copy as the trigger."""
    ingest_first_days(cluster)
    cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
    cluster.run_checked_command("restore", "copy", cluster.directory / "backup")
    check_next_day(cluster, "copy" if has_trigger else "ads")


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [True, False])
def test_next_day_is_accepted_after_upgrade(has_trigger):
    """Steps: 0.5.0 ingests two days whose key is sometimes null. A third follows, after an upgrade as the trigger."""
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        ingest_first_days(cluster)
        if has_trigger:
            cluster.stop()
            cluster.binary_path = cluster.nodes[0]["argv"][0] = get_binary_path()
            cluster.restart_nodes(0)
            wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "the upgraded node to answer")
        check_next_day(cluster, "ads")
