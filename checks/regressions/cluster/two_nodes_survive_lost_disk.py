"""A cluster of two nodes loses no acknowledged event with the disk of either node.

Steps, for each node: commit a load and a batch, kill both nodes at once, and empty that node's directory. Start both, run
`cluster override-quorum`, and commit another batch. With --control, no directory is emptied.

Expected: docs/operations.md: two nodes survive "the loss of a disk without losing an event". No loss is recorded.
"""

import shutil

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until


def create_rows(event_type):
    return [(f"u{number}", 1790000000, event_type) for number in range(100)]


def check_lost_disk(lost_index):
    with ManualCluster(2) as cluster:
        for index in (0, 1):
            cluster.start_node(index, join_indexes=[0, 1])
        cluster.initialize(2)
        cluster.wait_until_healthy([0, 1])
        rows = "".join(",".join(map(str, row)) + "\n" for row in create_rows("load"))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        assert cluster.run_command("load", "ads", path).returncode == 0
        cluster.send_rows("ads", create_rows("batch"), index=lost_index)
        cluster.kill_nodes(0, 1)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(lost_index))
        for index in (0, 1):
            cluster.start_node(index, join_indexes=[0, 1])
        override = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[1 - lost_index]]
        wait_until(lambda: cluster.run_command(*override).returncode == 0, 60, "the override")
        cluster.wait_until_healthy([0, 1])
        query = {"type": "count", "min_snapshot": cluster.send_rows("ads", create_rows("later"))}
        for index in (0, 1):
            status, answer = cluster.query("ads", query, index=index)
            is_complete = status == 200 and answer["rows"][0]["events"] == 300 and not answer.get("warnings")
            check(is_complete, f"after the loss of disk {lost_index}, node {index} answers {status} {answer}")


def case():
    for lost_index in (0, 1):
        check_lost_disk(lost_index)


run_case(case)
