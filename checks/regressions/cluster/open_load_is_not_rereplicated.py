"""Repair does not copy the finished parts of an open load, so disk losses that were each repaired destroy them.

Steps: three nodes. Begin a load and finish its only part. Then replace the disks one at a time, and after each wait for
everything that docs/guarantees.md names as the end of a repair: `under_replicated_partitions` is 0, there are three
voters, and the log is truncated past the fault. Repeat `load-add`, as docs/operations.md advises, and commit.
`--control` replaces two disks before the commit, and the third right after its acknowledgement.

Got: the status is clean throughout. The repeated `load-add` exits with 0 and sends nothing, because the part counts as
finished. `load-commit` fails with 400 "no node has slice 0 of part 0; abort the load and send it again".
Expected: the commit succeeds with 1,000 events. docs/operations.md: "Finished parts stay staged."
One disk loss suffices if the part was finished before the cluster grew from one node to three.

Cause: a replica fetches staged slices only for a sealed or committed load (`list_pending_loads`,
crates/cluster/src/replica/preparation.rs), `Recovery::copy_store` copies only the store, and the status ignores them.
"""

import json
import shutil

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 1000


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def replace_disk(cluster, index):
    cluster.kill_nodes(index)
    shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_node(index)
    cluster.wait_until_healthy([index, (index + 1) % 3, (index + 2) % 3])
    sequence = cluster.send_rows("probe", [("ana", 1790000000 + index, "click")], index=index)
    assert cluster.query("probe", {"type": "count", "min_snapshot": sequence}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1],
        60,
        "the log's truncation",
    )
    cluster.wait_until_healthy([0, 1, 2])


def case():
    with ManualCluster(3, node_options=["--flush-interval", "1s"]) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("probe")
        cluster.create_dataset("ads")
        rows = "".join(f"u{number},1790000000,click\n" for number in range(EVENT_COUNT))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        key_option = ["--load", "nightly"]
        run_checked_command(cluster, "load-begin", "ads", "--idempotency-key", "nightly")
        run_checked_command(cluster, "load-add", "ads", path, "--part", 0, *key_option)

        for index in range(2 if IS_CONTROL else 3):
            replace_disk(cluster, index)
        print("repeated load-add:", run_checked_command(cluster, "load-add", "ads", path, "--part", 0, *key_option))
        result = cluster.run_command("load-commit", "ads", "--parts", 1, *key_option)
        check(
            result.returncode == 0, f"load-commit exited with {result.returncode}, expected 0: {result.stderr.strip()}"
        )
        if IS_CONTROL:
            replace_disk(cluster, 2)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]})
        check(
            status == 200 and answer["rows"][0]["events"] == EVENT_COUNT,
            f"expected {EVENT_COUNT} events, got {status} {answer}",
        )


run_case(case)
