"""The restore of a bot with unique URLs exceeds `--memory-limit`.

Steps: one node with `--memory-limit 400MB`. Load ten million events of one user, each with its own URL and in shuffled time order.
Back the dataset up, and restore it under another name. `--control` gives the events 1,000 distinct URLs.

Got: the node's anonymous memory exceeds the limit during the restore.

Expected: it stays within the limit. `bot_cannot_be_reloaded_or_restored` checks only for 1.5 times the limit.
"""

import hashlib

from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, run_case

MEMORY_LIMIT, EVENT_COUNT, START_TIME = 400_000_000, 10_000_000, 1_780_000_000_000
URL_COUNT = 1000 if IS_CONTROL else EVENT_COUNT


def format_row(index: int) -> str:
    path = hashlib.sha256(str(index % URL_COUNT).encode()).hexdigest()
    return f"0,click,{START_TIME + index * 7919 % EVENT_COUNT},https://example.com/{path}\n"


def case() -> None:
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT)]) as cluster:
        watchdog, path = MemoryWatchdog(cluster, 2 * MEMORY_LIMIT), cluster.directory / "bot.csv"
        with open(path, "w") as file:
            file.write("user_id,event_type,timestamp,url\n")
            file.writelines(map(format_row, range(EVENT_COUNT)))
        watchdog.run_command("load", "ads", path, "--threads", 1)
        path.unlink()
        watchdog.run_command("backup", "ads", cluster.directory / "backup")
        cluster.run_command("restore", "copy", cluster.directory / "backup", timeout=600).check_returncode()
        peak_bytes = watchdog.peak_bytes
        check(watchdog.count_events("copy") == EVENT_COUNT, "the restored dataset has another count")
        check(peak_bytes <= MEMORY_LIMIT, f"the restore took {peak_bytes} bytes under a limit of {MEMORY_LIMIT}")


run_case(case)
