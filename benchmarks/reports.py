"""Run `userseq bench` and print summaries of its reports. Durations are printed as p50/p99/max."""

from pathlib import Path

from local_cluster import DATASET, Cluster, Record

P99_LIMIT_SECONDS = 5
MAX_LIMIT_SECONDS = 10


def is_rate_held(run: Record) -> bool:
    """Return whether no query failed, and the latencies of every shape are within the limits."""
    return all(
        latency["max"] is not None and latency["max"] <= MAX_LIMIT_SECONDS and latency["p99"] <= P99_LIMIT_SECONDS
        for latency in (report["latency_seconds"] for report in run["queries"])
    )


def format_percentiles(percentiles: Record) -> str:
    return "/".join("miss" if percentiles[key] is None else f"{percentiles[key]:.2f}" for key in ("p50", "p99", "max"))


def print_queries(report: Record) -> None:
    print(
        f"  {report['shape']}: {report['query_count']} sent, {report['error_count']} failed,"
        f" {format_percentiles(report['latency_seconds'])} s, {report['mean_cpu_seconds']:.2f} s CPU,"
        f" {report['max_reply_bytes'] / 1e3:.0f} KB"
    )


def print_feed(feed: Record) -> None:
    print(
        f"  {feed['format']}: {feed['events_per_second']:.0f} events/s,"
        f" acknowledged {format_percentiles(feed['acknowledgement_seconds'])} s,"
        f" visible {format_percentiles(feed['visibility_seconds'])} s,"
        f" longest gap {feed['longest_gap_seconds']:.2f} s,"
        f" {feed.get('refusal_count', 0)} refusals, {feed.get('unsent_batch_count', 0)} batches unsent"
    )


def print_run(title: str, run: Record, has_shapes: bool) -> None:
    print(f"{title}: {run['elapsed_seconds']:.1f} s, driver CPU {run['driver_cpu_seconds']:.0f} s")
    for report in run["queries"] if has_shapes else run["queries"][-1:]:
        print_queries(report)
    for path in run["critical_paths"] if has_shapes else []:
        phases = ", ".join(f"{phase} {seconds:.2f}" for phase, seconds in path["phase_seconds"])
        nodes = ", ".join(f"{node} {share:.0%}" for node, share in path["awaited_nodes"])
        print(f"  mean seconds of {path['queries']}: {phases}; waited for {nodes}")
    for message, error_count in list(run["query_errors"].items())[:2]:
        print(f"  {error_count} times: {message[:200]}")
    for feed in run["feeds"]:
        print_feed(feed)
    if load := run["nightly_load"]:
        durations = {step: load[f"{step}_seconds"] for step in ("staging", "commit", "compaction")}
        texts = {step: "unfinished" if seconds is None else f"{seconds:.1f} s" for step, seconds in durations.items()}
        print("  " + ", ".join(f"{step} {text}" for step, text in texts.items()))


def run_bench(
    cluster: Cluster, evidence_directory: Path, title: str, *options: object, has_shapes: bool = False
) -> Record:
    """Run `userseq bench`, print its summary and add a numbered file for `bench-verify` to `evidence_directory`."""
    evidence_directory.mkdir(parents=True, exist_ok=True)
    evidence_path = evidence_directory / f"{len(list(evidence_directory.iterdir())):03}.json"
    start_cpu = cluster.read_cpu_seconds()
    output = cluster.run_command("bench", *options, f"--dataset={DATASET}", f"--evidence={evidence_path}")
    run: Record = output["run"] | {"node_cpu_seconds": cluster.read_cpu_seconds() - start_cpu}
    print_run(title, run, has_shapes)
    print(f"  node CPU {run['node_cpu_seconds']:.0f} s")
    return run
