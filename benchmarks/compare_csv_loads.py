"""Compare the CPU time of two builds, client and node together, for loading generated CSV files into a new dataset."""

import argparse
import resource
import shutil
import statistics
import subprocess
from pathlib import Path

from local_cluster import DATASET, create_parser, run_cluster, wait_until

EVENT_COUNTS = {"narrow": 6_000_000, "wide": 2_000_000}


def measure_load(binary: str, paths: list[Path], arguments: argparse.Namespace) -> float:
    """Return the CPU seconds until the load is visible on a new node, without those of starting the node."""
    node_directory = arguments.directory / "cluster"
    with run_cluster(binary, node_directory, arguments.port, thread_count=4, node_count=1) as cluster:
        start_usage, start_node_seconds = resource.getrusage(resource.RUSAGE_CHILDREN), cluster.read_cpu_seconds()
        commit = cluster.run_command("load", DATASET, *paths)
        wait_until(lambda: cluster.read_gauge("snapshot") >= commit["sequence"], "the load is visible")
        usage, node_seconds = resource.getrusage(resource.RUSAGE_CHILDREN), cluster.read_cpu_seconds()
        rows = cluster.run_command("query", DATASET, '{"type": "count"}')["rows"]
    shutil.rmtree(node_directory)
    if rows[0]["events"] != commit["event_count"]:
        raise RuntimeError(f"{binary} loaded {commit['event_count']} events, and counts {rows}")
    client_seconds = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    return client_seconds + node_seconds - start_node_seconds


def compare_loads(label: str, paths: list[Path], arguments: argparse.Namespace) -> None:
    seconds: dict[str, list[float]] = {arguments.baseline: [], arguments.binary: []}
    for _ in range(arguments.rounds):
        for binary, values in seconds.items():
            values.append(measure_load(binary, paths, arguments))
    baseline_median, median = map(statistics.median, seconds.values())
    columns = [", ".join(f"{value:.2f}" for value in values) for values in seconds.values()]
    print(f"| {label} | {' | '.join(columns)} | {median / baseline_median:.2f} |", flush=True)


def remove_event_ids(path: Path) -> None:
    """Remove the fourth column. No earlier column of a generated file has a comma."""
    copy_path = path.with_suffix(".tmp")
    with copy_path.open("wb") as copy:
        subprocess.run(["cut", "--delimiter=,", "--complement", "--fields=4", path], stdout=copy, check=True)
    copy_path.replace(path)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("baseline", help="the executable to compare with; it also generates the files")
    parser.add_argument("directory", type=Path, help="a new directory for the files and the node")
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    print("| Files | Baseline | Binary | Ratio of medians |\n|---|---|---|---|")
    for shape, event_count in EVENT_COUNTS.items():
        events_directory = arguments.directory / shape
        options = [f"--shape={shape}", f"--events={event_count}", "--file-format=csv"]
        subprocess.run([arguments.baseline, "generate", events_directory, *options], check=True, capture_output=True)
        paths = sorted(events_directory.glob("*.csv"))
        compare_loads(f"{shape}, with ids", paths, arguments)
        for path in paths:
            remove_event_ids(path)
        compare_loads(f"{shape}, without ids", paths, arguments)
        shutil.rmtree(events_directory)
    arguments.directory.rmdir()


if __name__ == "__main__":
    main()
