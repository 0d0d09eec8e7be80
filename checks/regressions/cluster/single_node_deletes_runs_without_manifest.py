"""A single node deletes the intact run files of a store whose manifest is missing, so restoring that file does not help.

Steps, on one node: load 1,000 events and wait until the log is truncated. Kill the node, and move one store's `manifest`
away, as a file system check does with a damaged inode. Start the node: queries fail. Kill it, put the manifest back, and
start it. With --control, the manifest is truncated to zero bytes instead.

Got: the store's directory is deleted about a second after the start. Its events are gone, and every query fails for good.
Expected: "The files are kept. Restore the file and restart" (docs/operations.md, Failures).

Cause: `Directories::remove_unused` (crates/cluster/src/replica/directories.rs:84) takes a directory without a manifest for
an unfinished copy, even if the replica has no other store and no peer to copy one from.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 1000


def case():
    with ManualCluster(1, node_options=["--flush-interval", "1s"]) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"user-{index}", 1790000000, "click") for index in range(EVENT_COUNT)])
        wait_until(
            lambda: not any((cluster.get_data_directory(0) / "slices").iterdir()), 30, "the truncation of the log"
        )
        cluster.kill_nodes(0)
        manifest_path = next((cluster.get_data_directory(0) / "replicas").glob("*/manifest"))
        manifest_content = manifest_path.read_bytes()
        if IS_CONTROL:
            manifest_path.write_bytes(b"")
        else:
            manifest_path.unlink()
        cluster.start_node(0, join_indexes=[])
        time.sleep(6)
        cluster.kill_nodes(0)

        check(any(manifest_path.parent.glob("*.run")), f"the run files of {manifest_path.parent.name} were deleted")
        manifest_path.write_bytes(manifest_content)
        cluster.start_node(0, join_indexes=[])
        answer = wait_until(
            lambda: (reply := cluster.query("ads", {"type": "count"}))[0] == 200 and reply[1], 30, "an answer"
        )
        check(answer["rows"][0]["events"] == EVENT_COUNT, f"expected {EVENT_COUNT} events: {answer['rows']}")


run_case(case)
