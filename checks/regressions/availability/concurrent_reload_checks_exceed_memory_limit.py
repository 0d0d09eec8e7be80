"""Many concurrent batches of one row take a node beyond its `--memory-limit`, if a million events share their key.

Steps: with `--memory-limit 512MiB`, load a million events without ids of the user `anonymous`, whose timestamps are one date.
Send 32 concurrent batches, each with one new event of that user and date whose `departure` is a date.
Got: the node exceeds twice its limit.
Expected: the batches commit or are refused within the limit.
Cause: a date has a second reading, so each batch fetches every stored event of its user and timestamp. `Node::find_events`
limits each response, but reserves no memory for it.
Control: the departure is plain text.
"""

from concurrent.futures import ThreadPoolExecutor

from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, run_case

BATCH_COUNT = 32
HEADER = "user_id,timestamp,event_type,departure,page\n"


def case():
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1 << 30)
        rows = "".join(f"anonymous,2026-11-01,view,spring,/flights/{index:040}\n" for index in range(1_000_000))
        watchdog.run_command("load", "ads", cluster.write_file("night.csv", HEADER + rows))

        def send_batch(index):
            body = f"{HEADER}anonymous,2026-11-01,buy,{'spring' if IS_CONTROL else '2026-12-01'},/cart{index}\n"
            return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})

        with ThreadPoolExecutor(BATCH_COUNT) as executor:
            list(executor.map(send_batch, range(BATCH_COUNT)))
        watchdog.check_nodes(f"{BATCH_COUNT} batches of one row")


run_case(case)
