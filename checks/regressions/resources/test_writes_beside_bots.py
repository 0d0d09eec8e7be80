"""The memory of a write does not depend on the stored events of its user."""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars as pl
import pytest

from support.harness import Cluster
from support.memory_watchdog import MemoryWatchdog


@pytest.mark.extended
def test_concurrent_batches_beside_million_ties_stay_within_memory_limit():
    """Concurrent batches beside a million ties stay within the memory limit.

    Steps: with `--memory-limit 512MiB`, load a million events without ids of the user `anonymous`, whose timestamps are
    one date. Send 32 concurrent batches, each with one new event of that user and date whose `departure` is a date.
    """
    batch_count = 32
    header = "user_id,timestamp,event_type,departure,page\n"
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1 << 30)
        rows = "".join(f"anonymous,2026-11-01,view,spring,/flights/{index:040}\n" for index in range(1_000_000))
        watchdog.run_command("load", "ads", cluster.write_file("night.csv", header + rows))

        def send_batch(index):
            body = f"{header}anonymous,2026-11-01,buy,2026-12-01,/cart{index}\n"
            return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})

        with ThreadPoolExecutor(batch_count) as executor:
            list(executor.map(send_batch, range(batch_count)))
        watchdog.check_nodes(f"{batch_count} batches of one row")


@pytest.mark.extended
def test_batches_with_empty_csv_field_stay_within_memory_limit():
    """Batches with an empty CSV field stay within the memory limit.

    Steps: with `--memory-limit 512MiB`, load a million events without ids of the user `anonymous`, whose timestamps are
    one date. Send two concurrent CSV batches, each with one new event of that user and date whose `campaign` is empty.
    """
    header = "user_id,timestamp,event_type,campaign,page\n"
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1 << 30)
        rows = "".join(f"anonymous,2026-11-01,view,spring,/p{index}\n" for index in range(1_000_000))
        watchdog.run_command("load", "ads", cluster.write_file("night.csv", header + rows))

        def send_batch(index, campaign):
            body = f"{header}anonymous,2026-11-01,buy,{campaign},/cart{index}\n"
            return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})

        with ThreadPoolExecutor(2) as executor:
            replies = list(executor.map(send_batch, range(4), ["", "", "2026-10-01", "2026-10-01"]))
        watchdog.check_nodes("batches of one row")
        assert all(status == 200 for status, _ in replies), f"the batches got {replies}"


SECOND_COUNT = 86_400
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


@pytest.mark.extended
def test_small_load_beside_bot_has_bounded_memory():
    """A small load beside a bot has bounded memory.

    Steps: load `server=a`, in which a bot has 80 page views in each second of a day, with unique URLs and no
    `event_id`. Then load `server=b`, in which it has one other page view in each second, and measure the peak memory of
    that command.
    """
    max_megabytes = 600
    with Cluster(1) as cluster:
        load_frame(cluster, "server=a", build_frame("a", 80))
        cluster.declare_append("ads")
        peak_megabytes = load_frame(cluster, "server=b", build_frame("b", 1))
        assert peak_megabytes < max_megabytes, f"a load of {SECOND_COUNT} events took {peak_megabytes} MB"


@pytest.mark.extended
def test_small_load_commits_in_hours_of_bot():
    """A small load commits in the hours of a bot.

    Steps: load `server=a`, in which a bot has 200 page views a second for four hours, with unique URLs and no
    `event_id`. Then load `server=b`, in which it has one other page view in each of those seconds.
    """
    second_count = 4 * 3600
    url_prefix = "https://shop.example/products/running-shoes?utm_source=search&utm_medium=cpc&gclid="

    def build_frame(server, events_per_second):
        index = pl.int_range(second_count * events_per_second)
        return pl.select(
            user_id=pl.lit("bot"),
            timestamp=1793520000 + index // events_per_second,
            event_type=pl.lit("page_view"),
            url=pl.format(url_prefix + server + "{}", index.hash()),
        )

    def load_frame(cluster, directory_name, frame):
        path = cluster.write_file(f"{directory_name}/events.parquet", b"")
        frame.write_parquet(path)
        return cluster.run_command("load", "ads", path)

    with Cluster(1) as cluster:
        load_frame(cluster, "server=a", build_frame("a", 200)).check_returncode()
        cluster.declare_append("ads")
        result = load_frame(cluster, "server=b", build_frame("b", 1))
        assert result.returncode == 0, f"{second_count} new events are refused: {result.stderr}"
