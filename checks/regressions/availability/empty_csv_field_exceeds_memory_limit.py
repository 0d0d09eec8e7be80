"""Live CSV batches of one row with an empty field take a node far beyond its `--memory-limit`.

Steps: with `--memory-limit 512MiB`, load a million events without ids of the user `anonymous`, whose timestamps are one date.
Send two concurrent CSV batches, each with one new event of that user and date whose `campaign` is empty.
Got: the node exceeds twice its limit. With three million such events and long URLs, every such batch or load gets 413 instead.
Two further batches, whose `campaign` is a date and so has a second reading, did the same.
Expected: the batches commit within the limit (O12, B7).
Cause: `add_text` (crates/formats/src/respellings.rs) gives each row with an empty `string` field `BlankForNull`, so the write
fetches all stored events of its user and timestamp, of every event type. `add_rows` (reload.rs) builds two maps and a set for
each of them, outside any budget.
Control: the campaign is plain text.
"""

from concurrent.futures import ThreadPoolExecutor

from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,campaign,page\n"


def case():
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1 << 30)
        rows = "".join(f"anonymous,2026-11-01,view,spring,/p{index}\n" for index in range(1_000_000))
        watchdog.run_command("load", "ads", cluster.write_file("night.csv", HEADER + rows))

        def send_batch(index, campaign):
            body = f"{HEADER}anonymous,2026-11-01,buy,{'spring' if IS_CONTROL else campaign},/cart{index}\n"
            return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})

        with ThreadPoolExecutor(2) as executor:
            replies = list(executor.map(send_batch, range(4), ["", "", "2026-10-01", "2026-10-01"]))
        watchdog.check_nodes("batches of one row")
        check(all(status == 200 for status, _ in replies), f"the batches got {replies}")


run_case(case)
