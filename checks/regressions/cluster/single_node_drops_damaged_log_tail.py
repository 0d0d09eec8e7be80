"""A single node takes a damaged end of its Raft log for a torn write, and silently drops acknowledged commits.

Steps, on one node:
  1. Commit 30 batches of 100 events. Query them. Wait for 3 s, so that no write that concerns them is in progress.
  2. Kill the node. Overwrite the last 512 bytes of `catalog/raft/log` with zeros, like one lost sector. They hold many
     synced records. Start the node.
With --control, 512 zeros are appended instead, as after a torn write.

Got: the node is ready, logs no warning, and answers with fewer events at an older snapshot. It rewrites the log and deletes
the intact segments of the missing batches, so restoring the file no longer helps.
Expected: all events, or an error. "Damage never gives a wrong answer", and in a cluster of one node "the files are kept"
(docs/operations.md, Failures). The same damage elsewhere in the file stops the node with "checksum mismatch".

Cause: `read` (crates/catalog/src/raft/log_file.rs:88) ignores everything after a bad record if no intact record follows,
even if the intact header of that record shows that it was not the last one. The record in /dev/shm also shows the loss, but
`run_voter` (crates/catalog/src/raft/lifecycle.rs) then only waits for the other voters, of which there are none.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

BATCH_COUNT, BATCH_EVENT_COUNT = 30, 100
DAMAGED_BYTE_COUNT = 512


def count_events(answer):
    return sum(row["events"] for row in answer["rows"])


def case():
    # Without a flush, the outcome does not depend on the time of the last one.
    with ManualCluster(1, node_options=["--flush-interval", "10m"]) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        for batch_index in range(BATCH_COUNT):
            rows = [(f"user-{index}", 1790000000 + batch_index, "click") for index in range(BATCH_EVENT_COUNT)]
            sequence = cluster.send_rows("ads", rows)
        earlier_answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]
        time.sleep(3)
        cluster.kill_nodes(0)

        log_path = cluster.get_data_directory(0) / "catalog" / "raft" / "log"
        content = log_path.read_bytes()
        log_path.write_bytes((content if IS_CONTROL else content[:-DAMAGED_BYTE_COUNT]) + bytes(DAMAGED_BYTE_COUNT))
        cluster.start_node(0, join_indexes=[])
        time.sleep(8)
        status, answer = cluster.query("ads", {"type": "count"})
        assert status == 200 or not IS_CONTROL, answer
        check(status != 404, f"the dataset is gone: {answer}")
        if status == 200:
            segment_count = len(list((cluster.get_data_directory(0) / "slices").iterdir()))
            check(
                count_events(answer) == count_events(earlier_answer),
                f"{count_events(answer)} events at snapshot {answer['snapshot']} with warnings {answer.get('warnings')}, after "
                f"{count_events(earlier_answer)} at snapshot {earlier_answer['snapshot']}; {segment_count} segments remain",
            )


run_case(case)
