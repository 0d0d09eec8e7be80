"""`load --threads 1` of 86,400 new events takes over a gigabyte, because it downloads the stored events of a bot.

Steps: load `server=a`, in which a bot has 80 page views in each second of a day, with unique URLs and no `event_id`. Then load
`server=b`, in which it has one other page view in each second, and measure the peak memory of that command.
Got: 1.7 GB, and a node with `--memory-limit 1GiB` reaches 1.8 GB. The command of dad39a8 takes 73 MB.
Expected: "Memory is about 300 MB for each of `--threads`" (docs/cli.md).
Cause: a directory value makes the reload check look up every row. `check_readings` (crates/loader/src/lib.rs) holds and decodes all
stored events that share a user and timestamp with a slice, and `find_published_events` (crates/cluster/src/event_lookup.rs)
collects them on the node outside any budget.
Control: `server` is a column of the second file.
Needs: polars.
"""

import contextlib
import re
import time
from pathlib import Path

import polars as pl

from harness import IS_CONTROL, Cluster, check, run_case

SECOND_COUNT = 86_400
MAX_MEGABYTES = 600
URL_PREFIX = "https://shop.example/products/running-shoes?utm_source=search&gclid="


def build_frame(server, events_per_second):
    index = pl.int_range(SECOND_COUNT * events_per_second)
    return pl.select(
        user_id=pl.lit("bot"),
        timestamp=1793520000 + index // events_per_second,
        event_type=pl.lit("page_view"),
        url=pl.format(URL_PREFIX + server + "{}", index.hash()),
    )


def load_frame(cluster, directory_name, frame):
    """Return the peak memory of the command in megabytes."""
    path = cluster.write_file(f"{directory_name}/events.parquet", b"")
    frame.write_parquet(path)
    command = [cluster.binary_path, "load", "ads", path, "--threads", 1, "--url", cluster.urls[0]]
    process, peak_megabytes = cluster.spawn_process(command), 0
    while process.poll() is None:
        with contextlib.suppress(OSError):
            if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                peak_megabytes = int(match[1]) // 1000
        time.sleep(0.02)
    assert process.returncode == 0
    return peak_megabytes


def case():
    with Cluster(1) as cluster:
        load_frame(cluster, "server=a", build_frame("a", 80))
        if IS_CONTROL:
            peak_megabytes = load_frame(cluster, "other", build_frame("b", 1).with_columns(server=pl.lit("b")))
        else:
            peak_megabytes = load_frame(cluster, "server=b", build_frame("b", 1))
        check(peak_megabytes < MAX_MEGABYTES, f"a load of {SECOND_COUNT} events took {peak_megabytes} MB")


run_case(case)
