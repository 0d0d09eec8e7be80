"""A consumer's worker tries an unresponsive node again before every batch, which limits it to one batch in four seconds.

Steps: the first of three nodes is paused (a machine that is switched off behaves alike), and the cluster has declared it down.
`consume --until-end --threads 1` reads a backlog of 100,000 messages of 1 KB.
Got: 35 s, against 1.5 s with a node that refuses connections. Each batch waits 3.75 s for the same node, for as long as it is down.
A batch has at most 16 MiB, so the worker's partitions fall behind any feed above about 4 MB/s.
Expected: one such wait. docs/cli.md: "A command uses the first until it fails, then the next."
Cause: crates/userseq/src/kafka/worker.rs:68 calls `prefer_url` for each batch, which forgets the previous failover.
Control: the node is killed, so that it refuses connections.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import signal
import time

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

MESSAGE_COUNT, PRODUCER_BATCH_SIZE, MAX_SECONDS = 100_000, 500, 16


def case():
    with Cluster() as cluster, KafkaBroker({"events": 4}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"page": "string"}})[0] == 200
        for batch_index, start in enumerate(range(0, MESSAGE_COUNT, PRODUCER_BATCH_SIZE)):
            broker.append_messages(
                "events",
                batch_index % 4,
                [
                    {"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "view", "page": "x" * 900}
                    for index in range(start, start + PRODUCER_BATCH_SIZE)
                ],
            )
        cluster.signal_node(0, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)

        def is_declared_down():
            status, body = cluster.request("GET", "/v1/cluster", index=1, timeout=5)
            return status == 200 and any(node["state"] == "down" for node in body["nodes"])

        wait_until(is_declared_down, 60, "node 0 to be declared down")
        start_time = time.monotonic()
        outcome = consume_until_end(cluster, broker.address, "--threads", 1)
        elapsed_seconds = time.monotonic() - start_time
        assert outcome.returncode == 0, outcome.stderr
        print(f"{elapsed_seconds:.1f} s: {outcome.stdout.strip()}")
        check(
            elapsed_seconds < MAX_SECONDS,
            f"{MESSAGE_COUNT} messages took {elapsed_seconds:.1f} s, expected under {MAX_SECONDS} s",
        )


run_case(case)
