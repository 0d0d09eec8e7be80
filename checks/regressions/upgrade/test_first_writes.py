"""Requests while a large dataset is migrated after the upgrade."""

import os
import random
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import userseq

from support.harness import Cluster, get_binary_path, wait_until
from support.manual_cluster import ManualCluster
from support.slow_range_scan import SlowScanCluster
from support.wall_clock import WallClock

CSV_HEADERS = {"Content-Type": "text/csv"}


def send_backlog(cluster: Cluster, index: int, template: str, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        body = template.replace("PREFIX", str(random.randrange(178_000, 179_000)))
        if cluster.request("POST", "/v1/datasets/feed/events", body, CSV_HEADERS, index=index % 3)[0] != 200:
            stop_event.wait(1)


@pytest.mark.releases
def test_backlog_of_one_dataset_fails_no_write_of_another():
    """The backlog of one dataset fails no write of another.

    Steps: 0.3.0 creates `feed` and `bids`, with one event each. After the upgrade, three nodes share one core, and
    `feed` gets as many batches as back-pressure admits, as it does after the stop of all nodes. Once the lag is 8 s,
    `bids` gets a `load` and an `ingest` of one row, and a batch with one row that has no id and seven decimal places.
    """
    header = "user_id,timestamp,event_type,cost\n"
    producer_count = 24
    min_lag_seconds = 8
    with Cluster(3, thread_count=1, binary_path=get_binary_path("0.3.0")) as cluster:
        path = cluster.write_file("events.csv", f"{header}ann,2026-11-01,bid,1.5\n")
        for dataset_name in ("feed", "bids"):
            cluster.run_command("load", dataset_name, path).check_returncode()
        cluster.stop()
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [min(cores)])
        cluster.binary_path = get_binary_path()
        cluster.start()
        os.sched_setaffinity(0, cores)

        rows = (f"{random.randrange(300_000)},PREFIX{random.randrange(10_000):04},click,1.5\n" for _ in range(100_000))
        template, stop_event = header + "".join(rows), threading.Event()
        with ThreadPoolExecutor(producer_count + 2) as executor:
            try:
                for index in range(producer_count):
                    executor.submit(send_backlog, cluster, index, template, stop_event)
                wait_until(
                    lambda: cluster.request("GET", "/v1/cluster/snapshot")[1]["lag_seconds"] > min_lag_seconds,
                    90,
                    f"a lag of {min_lag_seconds} s",
                )
                load, ingest = (
                    executor.submit(cluster.run_command, command, "bids", path, "--retry-timeout", "5s")
                    for command in ("load", "ingest")
                )
                body = f"{header}bob,2026-12-01,bid,0.0000121\n"
                status, reply = cluster.request("POST", "/v1/datasets/bids/events", body, CSV_HEADERS)
                load, ingest = load.result(), ingest.result()
            finally:
                stop_event.set()
        assert load.returncode == 0 and status in (200, 429) and "has not applied" not in ingest.stderr, (
            f"load: {load.stderr!r}; ingest: {ingest.stderr!r}; batch: {status} {reply}"
        )


LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(400000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


@pytest.mark.releases
def test_load_commits_during_slow_migration():
    """A load commits during a slow migration.

    Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes
    400 ms, so that the scan takes minutes, like that of a much larger dataset. `userseq load` then loads one row.
    """
    with ManualCluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        lines = ["user_id,timestamp,event_type,cost\n"]
        for index in range(1_000_000):
            day, cost = random.choice([(1, "1.5"), (9, "")])
            lines.append(f"{index},2026-11-0{day},click{index % 29},{cost}\n")
        cluster.run_command("load", "ads", cluster.write_file("history.csv", "".join(lines))).check_returncode()
        cluster.run_command("dataset", "compact", "ads").check_returncode()
        cluster.kill_nodes(0)

        library_path, flag_path = cluster.directory / "slow_read.so", cluster.directory / "slow_disk_flag"
        source_path = cluster.write_file("slow_read.c", LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        cluster.binary_path = get_binary_path()
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "SLOW_DISK_FLAG_PATH": str(flag_path)}
        cluster.start_node(0, environment, join_indexes=[])
        cluster.wait_until_healthy([0])
        flag_path.touch()

        path = cluster.write_file("monday.csv", lines[0] + "alice,2026-11-30,purchase,2.5\n")
        result = cluster.run_command("load", "ads", path, timeout=900)
        assert result.returncode == 0, result.stderr


def write_history(directory: Path) -> None:
    directory.mkdir()
    generator, row_count = np.random.default_rng(1), 1_000_000
    for index in range(40):
        is_click, seconds = index % 2 == 0, generator.integers(0, 30 * 86_400, row_count)
        columns = {
            "user_id": generator.integers(0, 100_000, row_count),
            "timestamp": pa.array(1_790_000_000 + seconds, pa.timestamp("s", "UTC")),
            "event_type": pa.repeat("click" if is_click else "bid", row_count),
            "revenue": pa.array(seconds % 7 + 0.5, mask=None if is_click else seconds < 29 * 86_400),
        }
        for name in ["ad", "campaign", "country", "device", *(["event_id"] if is_click else [])]:
            numbers = pa.array(generator.integers(0, 1 << 60 if name == "event_id" else 100, row_count))
            columns[name] = pc.binary_join_element_wise(name, numbers.cast(pa.string()), "-")
        pq.write_table(pa.table(columns), directory / f"{index}.parquet")


def measure_batch(cluster: Cluster, dataset: str, row: str) -> float:
    """Return the seconds until `row` is visible."""
    content = f"user_id,timestamp,event_type,event_id,revenue\n{row}\n"
    start_time = time.monotonic()
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset}/events", content, {"Content-Type": "text/csv"})
    assert status == 200, f"a batch of {dataset} got {status}: {reply}"
    status, reply = cluster.query("other", {"type": "count", "min_snapshot": reply["sequence"]})
    assert status == 200, f"the query after a batch of {dataset} got {status}: {reply}"
    return time.monotonic() - start_time


@pytest.mark.releases
def test_migration_does_not_stall_writes():
    """A migration does not stall writes.

    Steps: three nodes of 0.3.0 load 40 million events: clicks with ids and revenues, and bids without ids, which have a
    revenue only on the last day. After the upgrade the nodes share two cores. A feed writes to a second dataset, and
    waits until each batch is visible. The large dataset gets one row without an id and with a seventh decimal place.
    """
    max_seconds = 4
    with Cluster(3, binary_path=get_binary_path("0.3.0")) as cluster:
        input_directory = cluster.directory / "input"
        small_path = cluster.write_file("small.csv", "user_id,timestamp,event_type,revenue\nann,2026-01-01,bid,0.5\n")
        write_history(input_directory)
        for dataset, path in (("ads", input_directory), ("other", small_path)):
            cluster.run_command("load", dataset, path, timeout=500).check_returncode()
        cluster.stop()
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 120, "the first answer")
        measure_batch(cluster, "other", "ann,2027-01-01,bid,1,0.5")

        with ThreadPoolExecutor() as executor:
            row = "ann,2027-01-01,bid," + ",0.0000121"
            first_batch = executor.submit(measure_batch, cluster, "ads", row)
            feed_seconds = []
            while not first_batch.done() or len(feed_seconds) < 5:
                feed_seconds.append(measure_batch(cluster, "other", "ann,2027-01-01,bid,1,0.5"))
        message = f"the batch took {first_batch.result():.1f} s, and the other feed up to {max(feed_seconds):.1f} s"
        assert max(first_batch.result(), *feed_seconds) <= max_seconds, message
        print(message)


DELAYED_READ_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(150000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


@pytest.mark.releases
def test_waiting_slices_do_not_get_live_batches_refused():
    """Waiting slices do not get live batches refused.

    Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes
    150 ms, so that the scan lasts as long as that of a larger dataset. 40 HTTP loaders each send one slice of 4 MB,
    with ids and no decimal, to a node with a memory limit of 1 GiB. Ten seconds later, send three batches of 4 MB to
    another, new dataset.
    """
    with ManualCluster(1, node_options=["--memory-limit", "1GiB"], binary_path=get_binary_path("0.3.0")) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        lines = ["user_id,timestamp,event_type,cost\n"]
        for index in range(1_000_000):
            day, cost = random.choice([(1, "1.5"), (9, "")])
            lines.append(f"{index},2026-11-0{day},click{index % 29},{cost}\n")
        cluster.run_command("load", "ads", cluster.write_file("history.csv", "".join(lines))).check_returncode()
        cluster.run_command("dataset", "compact", "ads").check_returncode()
        cluster.kill_nodes(0)

        library_path, flag_path = cluster.directory / "slow_read.so", cluster.directory / "slow_disk_flag"
        source_path = cluster.write_file("slow_read.c", DELAYED_READ_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        cluster.binary_path = get_binary_path()
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "SLOW_DISK_FLAG_PATH": str(flag_path)}
        cluster.start_node(0, environment, join_indexes=[])
        cluster.wait_until_healthy([0])
        flag_path.touch()

        headers, header = {"Content-Type": "text/csv"}, "user_id,timestamp,event_type,event_id\n"
        assert cluster.request("PUT", "/v1/datasets/live", {"properties": {}})[0] == 200
        status, load = cluster.request("POST", "/v1/datasets/ads/loads", timeout=200)
        assert status == 200, load
        for part in range(40):
            body = header + "".join(f"{index},2026-11-30,click,p{part}-{index:060}\n" for index in range(45_000))
            path = f"/v1/datasets/ads/loads/{load['load_id']}/parts/{part}/attempts/1/slices/0"
            arguments = ("PUT", path, body, headers)
            threading.Thread(target=cluster.request, args=arguments, kwargs={"timeout": 200}, daemon=True).start()
            time.sleep(0.1)
        time.sleep(10)
        body = header + "".join(f"{index},2026-11-30,click,live-{index:060}\n" for index in range(46_000))
        replies = [cluster.request("POST", "/v1/datasets/live/events", body, headers, timeout=60) for _ in range(3)]
        assert any(status == 200 for status, _ in replies), f"the batches of another dataset got {replies}"


SLOW_READ_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


@pytest.mark.releases
def test_python_load_commits_during_slow_migration():
    """A Python load commits during a slow migration.

    Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes
    50 ms, so that the scan takes about 45 s, like that of a larger dataset. `Client.load` then loads one row without an
    id, whose cost is 1 / 3.
    """
    with ManualCluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        lines = ["user_id,timestamp,event_type,cost\n"]
        for index in range(1_000_000):
            day, cost = random.choice([(1, "1.5"), (9, "")])
            lines.append(f"{index},2026-11-0{day},click{index % 29},{cost}\n")
        cluster.run_command("load", "ads", cluster.write_file("history.csv", "".join(lines))).check_returncode()
        cluster.run_command("dataset", "compact", "ads").check_returncode()
        cluster.kill_nodes(0)

        library_path, flag_path = cluster.directory / "slow_read.so", cluster.directory / "slow_disk_flag"
        source_path = cluster.write_file("slow_read.c", SLOW_READ_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        cluster.binary_path = get_binary_path()
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "SLOW_DISK_FLAG_PATH": str(flag_path)}
        cluster.start_node(0, environment, join_indexes=[])
        cluster.wait_until_healthy([0])
        flag_path.touch()

        cost = 1 / 3
        row = {"user_id": "alice", "timestamp": "2026-11-30T10:00:00Z", "event_type": "purchase", "cost": cost}
        start_time, error = time.monotonic(), None
        try:
            userseq.Client(cluster.urls[0]).load("ads", pyarrow.Table.from_pylist([row]))
        except userseq.UnavailableError as failure:
            error = failure
        print(f"the load took {time.monotonic() - start_time:.0f} s")
        assert error is None, f"the load failed: {error}"


SLOWER_READ_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(150000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


@pytest.mark.releases
def test_python_slice_does_not_time_out_during_slow_migration():
    """A Python slice does not time out during a slow migration.

    Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes
    150 ms for 80 s, so that the scan lasts as long as that of a larger dataset. `Client.load` loads one row with an id
    and no decimal.
    """
    with ManualCluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        lines = ["user_id,timestamp,event_type,cost\n"]
        for index in range(1_000_000):
            day, cost = random.choice([(1, "1.5"), (9, "")])
            lines.append(f"{index},2026-11-0{day},click{index % 29},{cost}\n")
        cluster.run_command("load", "ads", cluster.write_file("history.csv", "".join(lines))).check_returncode()
        cluster.run_command("dataset", "compact", "ads").check_returncode()
        cluster.kill_nodes(0)

        library_path, flag_path = cluster.directory / "slow_read.so", cluster.directory / "slow_disk_flag"
        source_path = cluster.write_file("slow_read.c", SLOWER_READ_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        cluster.binary_path = get_binary_path()
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "SLOW_DISK_FLAG_PATH": str(flag_path)}
        cluster.start_node(0, environment, join_indexes=[])
        cluster.wait_until_healthy([0])
        flag_path.touch()

        timer = threading.Timer(80, flag_path.unlink)
        timer.daemon = True
        timer.start()
        row = {"user_id": "alice", "timestamp": "2026-11-30T10:00:00Z", "event_type": "purchase", "event_id": "a1"}
        start_time, error = time.monotonic(), None
        try:
            userseq.Client(cluster.urls[0]).load("ads", pyarrow.Table.from_pylist([row]))
        except userseq.UnavailableError as failure:
            error = failure
        print(f"the load took {time.monotonic() - start_time:.0f} s")
        assert error is None, f"the load failed: {error}"


@pytest.mark.releases
def test_backup_during_migration_merges_no_events():
    """A backup during the migration merges no events.

    Steps: 0.3.0 loads clicks of November 1 and 9. After the upgrade, slow reads prolong the scan for rounded ranges, as
    a larger dataset would. A feed sends purchases of November 30, without ids and with the cost 2.5. A backup begins,
    and is restored. Two late purchases then arrive that differ only in their cost, 0.0000011 and 0.0000012.
    """
    feed_seconds = 5
    with SlowScanCluster() as cluster:
        cluster.upgrade_with_slow_reads()
        for second in range(feed_seconds):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        assert not cluster.get_ranges(), "the scan has ended already"
        threading.Timer(2, cluster.flag_path.unlink).start()
        cluster.run_command("backup", "ads", cluster.directory / "backup").check_returncode()
        cluster.run_command("restore", "copy", cluster.directory / "backup").check_returncode()
        wait_until(cluster.get_ranges, 60, "the end of the scan")

        for dataset in ("ads", "copy"):
            cluster.check_late_purchases(feed_seconds, dataset)


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="An HTTP export during the scan after an upgrade rounds the range of the new release's feed when it is "
    "loaded",
)
def test_http_export_during_migration_merges_no_events():
    """An HTTP export during the migration merges no events."""
    feed_seconds = 5
    with SlowScanCluster() as cluster:
        cluster.upgrade_with_slow_reads()
        for second in range(feed_seconds):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        assert not cluster.get_ranges(), "the scan has ended already"
        threading.Timer(2, cluster.flag_path.unlink).start()
        export_path = cluster.directory / "export.parquet"
        urllib.request.urlretrieve(f"{cluster.urls[0]}/v1/datasets/ads/export?format=parquet", export_path)
        cluster.run_command("load", "copy", export_path).check_returncode()
        wait_until(cluster.get_ranges, 60, "the end of the scan")

        for dataset in ("ads", "copy"):
            cluster.check_late_purchases(feed_seconds, dataset)


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A purge's deadline releases the snapshot of the scan after an upgrade, so a restart makes distinct "
    "events count once",
)
def test_purge_deadline_during_migration_merges_no_events():
    """A purge deadline during the migration merges no events."""
    clock_rate = 1000
    feed_seconds = 25
    with SlowScanCluster() as cluster:
        clock, pin_path = WallClock(cluster.directory), "/v1/datasets/reference/pins/1"
        clock.offset_path.write_text("+0 x1\n")
        options = {"FAKETIME_XRESET": "1", "DONT_FAKE_MONOTONIC": "0", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
        cluster.upgrade_with_slow_reads(clock.environment | options)
        cluster.send_batch("carol,1796032803,purchase,2.5\n")
        cluster.create_dataset("reference")
        assert cluster.request("PUT", pin_path, {"seconds": 3600})[0] == 200
        for dataset in ["ads", "reference"]:
            assert cluster.request("POST", f"/v1/datasets/{dataset}/deletions", {"user_ids": ["7"]})[0] == 200
        cluster.write_file("clock_rate.tmp", f"+0 x{clock_rate}\n").replace(clock.offset_path)
        start_time = time.monotonic()
        wait_until(lambda: cluster.request("PATCH", pin_path, {"seconds": 3600})[0] == 410, 120, "the purge deadline")
        assert (time.monotonic() - start_time) * clock_rate >= 12 * 3600, "the pin expired before the deadline"
        cluster.write_file("clock_rate.tmp", "+0 x1\n").replace(clock.offset_path)
        time.sleep(3)
        # Without further commits, the released snapshot is still readable after the restart.
        for second in range(feed_seconds):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        cluster.finish_scan(should_restart=True)
        cluster.check_late_purchases(feed_seconds + 1)


@pytest.mark.releases
def test_restart_during_migration_merges_no_events():
    """A restart during the migration merges no events.

    Steps: 0.3.0 loads a million clicks of November 1 and 9. After the upgrade, slow reads prolong the scan for rounded
    ranges, as a larger dataset would. A feed sends purchases of November 30 for 90 s, without ids and with the cost
    2.5. The node restarts, and the scan ends. Two late purchases then arrive that differ only in their cost, 0.0000011
    and 0.0000012.
    """
    feed_seconds = 90
    with SlowScanCluster() as cluster:
        cluster.upgrade_with_slow_reads()
        for second in range(feed_seconds):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        cluster.finish_scan(should_restart=True)
        cluster.check_late_purchases(feed_seconds)
