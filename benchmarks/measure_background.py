"""Measure the analyst mix on three one-core nodes, beside a night's work or beside a feed that overloads them.

The rate of queries is a share of the capacity that a first run measures, so that builds and machines can be compared.
"""

import math
import tempfile
from pathlib import Path

from local_cluster import DATASET, Cluster, Record, create_parser, parse_cores, run_cluster
from measure_density import HISTORY_TO_LIVE_RATE_RATIO, NODE_COUNT
from reports import format_percentiles

CALIBRATION_QUERY_COUNT = 100


def run_phase(cluster: Cluster, name: str, *options: object) -> Record:
    run: Record = cluster.run_command("bench", *options, f"--dataset={DATASET}", "--no-verify")["run"]
    queries, feed = run["queries"][-1], run["feeds"][0]
    summary = (
        f"{name}: {queries['error_count']} of {queries['query_count']} failed,"
        f" {format_percentiles(queries['latency_seconds'])} s; feed {feed['events_per_second']:.0f}/s,"
        f" {feed['refusal_count']} refusals, visible {format_percentiles(feed['visibility_seconds'])} s"
    )
    if load := run["nightly_load"]:
        summary += "".join(f", {step} {load[f'{step}_seconds']:.0f} s" for step in ("staging", "commit", "compaction"))
    print(summary, flush=True)
    return run


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("work", choices=["night", "feed"])
    parser.add_argument("--cores", type=parse_cores, default="0-2", help="the cores of the three nodes")
    parser.add_argument("--events", type=float, default=375e6)
    parser.add_argument("--load", type=float, default=0.7, help="the share of the capacity that the queries take")
    parser.add_argument("--feed-rate", type=float, default=3e6, help="the events a second of the overload")
    parser.add_argument("--seconds", type=int, default=120, help="of the overload; the other phases take a quarter")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(
            arguments.binary, Path(directory), arguments.port, 1, cores=arguments.cores, has_core_per_node=True
        ) as cluster,
    ):
        live_rate = math.ceil(arguments.events / HISTORY_TO_LIVE_RATE_RATIO)
        cluster.run_command(
            "bench", "load", f"--dataset={DATASET}", f"--events={arguments.events:.0f}", f"--live-rate={live_rate}"
        )
        mix = ["mix", "--query-seed=1"]
        burst = ["dashboard", "--queries=30", f"--dataset={DATASET}", "--no-verify"]
        cluster.run_command("bench", *burst)
        start_cpu_seconds = cluster.read_cpu_seconds()
        run_phase(cluster, "calibration", *mix, f"--queries={CALIBRATION_QUERY_COUNT}")
        rate = arguments.load * NODE_COUNT * CALIBRATION_QUERY_COUNT / (cluster.read_cpu_seconds() - start_cpu_seconds)
        mix += [f"--rate={rate}"]
        short_duration = f"--duration={arguments.seconds // 4}s"
        run_phase(cluster, f"alone at {rate:.1f}/s", *mix, short_duration)
        if arguments.work == "night":
            run_phase(cluster, "night", "nightly", "--expire", *mix[1:])
        else:
            overload = [f"--duration={arguments.seconds}s", f"--feed-rate={arguments.feed_rate:.0f}"]
            run_phase(cluster, "overload", *mix, *overload)
        run_phase(cluster, "afterwards", *mix, short_duration)


if __name__ == "__main__":
    main()
