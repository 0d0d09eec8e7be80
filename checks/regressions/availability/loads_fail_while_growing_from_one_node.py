"""Every bulk load fails while a cluster grows from one node, until the last partition has started to move.

Steps: load 2 million events into a cluster of one node. Start two more nodes with `--join`. `--repair-rate 100KB` makes
the moves take minutes, as they do for a large dataset at the default rate. Then run `userseq load` with a file of 1,000
rows. `--control` starts with three nodes and adds three.

Got: after 30 s of retries, "error: hash range ... was staged on 1 of 2 required nodes: too few of its replicas are up",
although all nodes are up and none has failed. Live batches succeed.

Expected: the load commits. docs/operations.md, Growing: "Loads and queries continue throughout."

Cause: `get_min_copy_count` (crates/catalog/src/state/members.rs:144) becomes 2 as soon as a second node registers, but a
slice is staged only on a partition's replicas and move targets (crates/cluster/src/load/staging.rs:97 and :130), and the
throttle in crates/catalog/src/leader/placement/moves.rs gives targets to only four of the 16 partitions at a time.
"""

from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def start_joining_node(cluster, index):
    argv, address = list(cluster.nodes[0]["argv"]), f"127.0.0.1:{cluster.first_port + index}"
    options = {
        "--listen": address,
        "--advertise": address,
        "--zone": "zone-" + "abc"[index % 3],
        "--data-dir": str(cluster.directory / f"joined-{index}"),
    }
    for name, value in options.items():
        argv[argv.index(name) + 1] = value
    cluster.pids[index] = cluster.spawn_process(argv).pid


def case():
    initial_count, final_count = (3, 6) if IS_CONTROL else (1, 3)
    with Cluster(initial_count, node_options=["--repair-rate", "100KB"], thread_count=1) as cluster:
        for arguments in (
            ["generate", cluster.directory / "events", "--events", "2e6"],
            ["load", "ads", cluster.directory / "events"],
        ):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        slices_directory = Path(cluster.nodes[0]["data_dir"]) / "slices"
        wait_until(lambda: not any(slices_directory.iterdir()), 90, "the truncation of the log")
        for index in range(initial_count, final_count):
            start_joining_node(cluster, index)

        def is_moving():
            partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
            node_count = len(cluster.request("GET", "/v1/cluster")[1]["nodes"])
            return node_count == final_count and any(partition["incoming"] for partition in partitions)

        wait_until(is_moving, 30, "the first move")
        rows = "".join(f"u{number},2026-11-01T10:00:00Z,click\n" for number in range(1000))
        result = cluster.run_command(
            "load", "ads", cluster.write_file("rows.csv", "user_id,timestamp,event_type\n" + rows)
        )
        states = [node["state"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        check(result.returncode == 0, f"the load failed with the nodes {states}: {result.stderr.strip()}")


run_case(case)
