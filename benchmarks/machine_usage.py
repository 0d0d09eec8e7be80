"""Serve a machine's usage counters and its result files over HTTP, and read them from the driver. Linux only."""

import contextlib
import functools
import http.server
import json
import statistics
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

Counters = dict[str, float]

USAGE_PATH = "/usage"
PEAK_MEMORY_NAME = "peak resident megabytes"
TICKS_PER_SECOND = 100
CPU_STATES = ("user", "nice", "system", "idle", "io_wait", "irq", "softirq", "steal")
REQUEST_TIMEOUT_SECONDS = 10
CONCURRENT_REQUEST_COUNT = 64


def read_cpu_ticks(core: int | None = None) -> dict[str, int]:
    """Return the ticks of `core`, or of all cores, in each of `CPU_STATES`."""
    prefix = "cpu " if core is None else f"cpu{core} "
    line = next(line for line in Path("/proc/stat").read_text().splitlines() if line.startswith(prefix))
    return dict(zip(CPU_STATES, map(int, line.split()[1:]), strict=False))


def read_task_ticks(task_path: Path) -> tuple[str, int]:
    """Return the name and the CPU ticks of the process or thread whose directory in `/proc` is `task_path`."""
    name, _, remainder = (task_path / "stat").read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, remainder.split()[11:13]))


def read_kernel_table(file_name: str) -> dict[str, int]:
    """Return the values of `/proc/vmstat` or `/proc/meminfo` by name."""
    rows = map(str.split, Path("/proc", file_name).read_text().splitlines())
    return {row[0]: int(row[1]) for row in rows}


def find_child_pid(pid_path: Path) -> int | None:
    """Return a child of the process whose id is in `pid_path`."""
    with contextlib.suppress(OSError, StopIteration):
        child_lists = Path(f"/proc/{pid_path.read_text()}/task").glob("*/children")
        return next(int(pid) for path in child_lists for pid in path.read_text().split())
    return None


def read_counters(node_pid: int | None) -> Counters:
    """Return the cumulative counters of this machine and of its node."""
    ticks, memory_counters = read_cpu_ticks(), read_kernel_table("vmstat")
    counters = {
        "seconds": time.monotonic(),
        "idle_ticks": ticks["idle"] + ticks["io_wait"],
        "all_ticks": sum(ticks.values()),
        "read_megabytes": memory_counters["pgpgin"] / 1e3,
        "written_megabytes": memory_counters["pgpgout"] / 1e3,
    }
    with contextlib.suppress(OSError):
        counters["node_cpu_seconds"] = read_task_ticks(Path(f"/proc/{node_pid}"))[1] / TICKS_PER_SECOND
        status = dict(line.split(":", 1) for line in Path(f"/proc/{node_pid}/status").read_text().splitlines())
        counters[PEAK_MEMORY_NAME] = float(status.get("VmHWM", "0").split()[0]) * 1024 / 1e6
    return counters


def serve_usage(address: tuple[str, int], result_directory: Path, find_node_pid: Callable[[], int | None]) -> None:
    """Serve the counters at `USAGE_PATH`, and the files of `result_directory` by name, until the process ends."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path != USAGE_PATH:
                return super().do_GET()
            self.send_response(http.HTTPStatus.OK)
            self.end_headers()
            self.wfile.write(json.dumps(read_counters(find_node_pid())).encode())

    handler = functools.partial(Handler, directory=str(result_directory))
    http.server.ThreadingHTTPServer(address, handler).serve_forever()


def download_file(address: str, path: str) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}{path}", timeout=REQUEST_TIMEOUT_SECONDS) as response:
        content: bytes = response.read()
    return content


def collect_counters(hosts: Sequence[str], read_host: Callable[[str], Counters]) -> dict[str, Counters]:
    """Return the counters of each of `hosts` that answers."""

    def try_host(host: str) -> Counters:
        with contextlib.suppress(OSError):
            return read_host(host)
        return {}

    with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as pool:
        return {host: counters for host, counters in zip(hosts, pool.map(try_host, hosts), strict=True) if counters}


def compute_rates(before: Counters, after: Counters) -> Counters:
    """Return the idle share, the peak memory and the rate of each other counter, unless that was reset."""
    peaks = {PEAK_MEMORY_NAME: after.pop(PEAK_MEMORY_NAME)} if PEAK_MEMORY_NAME in after else {}
    changes = {name: after[name] - before[name] for name in before.keys() & after.keys() if after[name] >= before[name]}
    seconds, idle_ticks, all_ticks = changes.pop("seconds"), changes.pop("idle_ticks"), changes.pop("all_ticks")
    rates = {f"{name}/s": change / seconds for name, change in sorted(changes.items())}
    return {"idle share": idle_ticks / all_ticks} | peaks | rates


@contextlib.contextmanager
def measure_usage(hosts: Sequence[str], read_host: Callable[[str], Counters]) -> Iterator[dict[str, Counters]]:
    """Yield a dictionary that holds each host's rates once the block has ended."""
    rates: dict[str, Counters] = {}
    before = collect_counters(hosts, read_host)
    yield rates
    after = collect_counters(hosts, read_host)
    # The clock of a machine that was restarted or replaced starts again.
    kept_hosts = [host for host in before if host in after and after[host]["seconds"] > before[host]["seconds"]]
    rates.update({host: compute_rates(before[host], after[host]) for host in kept_hosts})


def print_spread(rates: dict[str, Counters]) -> None:
    for name in dict.fromkeys(name for host_rates in rates.values() for name in host_rates):
        values = sorted((host_rates[name], host) for host, host_rates in rates.items() if name in host_rates)
        median = statistics.median(value for value, _ in values)
        (lowest, lowest_host), (highest, highest_host) = values[0], values[-1]
        print(f"  {name}: min {lowest:.2f} ({lowest_host}), median {median:.2f}, max {highest:.2f} ({highest_host})")
