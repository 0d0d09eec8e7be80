"""A bulk load or a restore of a bot with ten million events exceeds `--memory-limit`, whatever its rows have in common.

Steps: one node with `--memory-limit 400MB`, and a watchdog that kills it at 1.5 times the limit. For each kind of bot, load its file
twice, back the dataset up, and restore it. Arguments select other kinds than `DEFAULT_KINDS`.
`--control` spreads the rows over a million users.

Got: the node is killed while it prepares the load.

Expected: every step succeeds, and each dataset has the exact count.

Cause: a load decoded all copies of one event at once, and read all staged slices of one user into memory.
"""

import hashlib
import sys

from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, run_case

MEMORY_LIMIT, ROW_COUNT, START_TIME = 400_000_000, 10_000_000, 1_780_000_000_000


def create_url(index: int) -> str:
    return "https://example.com/" + hashlib.sha256(str(index).encode()).hexdigest()


# The timestamp, the event id and the URL of the row at an index.
BOTS = {
    "identical_rows": lambda index: (START_TIME, "", "/a"),
    "unique_urls": lambda index: (START_TIME + index * 7919 % ROW_COUNT, "", create_url(index)),
    "one_timestamp": lambda index: (START_TIME, "", create_url(index)),
    "one_event_id": lambda index: (START_TIME, "null-id", create_url(index)),
}
# The others exceed the timeout of the runner.
DEFAULT_KINDS = ["identical_rows", "one_event_id"]


def check_bot(kind: str) -> None:
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT)]) as cluster:
        watchdog, path = MemoryWatchdog(cluster, 1.5 * MEMORY_LIMIT), cluster.directory / "bot.csv"
        user_count = 1_000_000 if IS_CONTROL else 1
        with open(path, "w") as file:
            file.write("user_id,event_type,timestamp,event_id,url\n")
            rows = ((index % user_count, *BOTS[kind](index)) for index in range(ROW_COUNT))
            file.writelines("{},click,{},{},{}\n".format(*row) for row in rows)
        for _ in range(2):
            watchdog.run_command("load", "ads", path, "--threads", 1, "--on-conflict", "keep-first")
        path.unlink()
        watchdog.run_command("backup", "ads", cluster.directory / "backup")
        watchdog.run_command("restore", "copy", cluster.directory / "backup")
        counts = [watchdog.count_events(name) for name in ["ads", "copy"]]
        expected_count = user_count if kind == "one_event_id" else ROW_COUNT
        check(counts == [expected_count] * 2, f"{kind}: counted {counts}, expected {expected_count}")


def case() -> None:
    for kind in [kind for kind in BOTS if kind in sys.argv] or DEFAULT_KINDS:
        check_bot(kind)


run_case(case)
