"""Measure the latency of analysts' queries while one principal floods a cluster of three one-core nodes."""

import contextlib
import copy
import http.client
import json
import random
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import DATASET, Cluster, Record, create_parser, parse_cores, run_cluster

ANALYST_COUNT = 20
ANALYST_QUERIES: list[Record] = list(json.loads(Path(__file__).with_name("queries.json").read_text()).values())
COSTLY_QUERY: Record = {
    "type": "attribution",
    "conversion": {"event": "purchase"},
    "touches": [{"event": event, "lookback": "30d"} for event in ("click", "impression")],
    "models": ["last_touch", "first_touch", "time_decay", "linear", "markov"],
    "breakdown": ["channel"],
}
CHEAP_QUERY: Record = {"type": "funnel", "steps": [{"event": "click"}, {"event": "purchase"}]}
# The flood's queries, and whether the analysts use its token, as on a cluster without tokens.
FLOODS = {
    "costly": ([COSTLY_QUERY], False),
    "cheap": ([CHEAP_QUERY], False),
    "analyst mix": (ANALYST_QUERIES, False),
    "costly, same token": ([COSTLY_QUERY], True),
}


def send_query(cluster: Cluster, queries: list[Record], generator: random.Random) -> bool:
    """Send one of `queries` with a new start time, and return whether it was answered."""
    query = generator.choice(queries) | {"cache": False}
    query["from"] = f"{query.get('from', '2026-11-01')}T00:{generator.randrange(60):02}:{generator.randrange(60):02}Z"
    try:
        with cluster.open_connection(generator.randrange(len(cluster.nodes))) as connection:
            cluster.send_request(connection, f"/v1/datasets/{DATASET}/query", json.dumps(query).encode())
    except (OSError, http.client.HTTPException):
        return False
    return True


@contextlib.contextmanager
def run_flood(cluster: Cluster, queries: list[Record], connection_count: int) -> Iterator[list[bool]]:
    """Keep `connection_count` queries in flight, and collect their outcomes."""
    outcomes: list[bool] = []
    stop_event = threading.Event()

    def send_queries(seed: int) -> None:
        generator = random.Random(seed)
        while not stop_event.is_set():
            outcomes.append(send_query(cluster, queries, generator))
            stop_event.wait(0 if outcomes[-1] else 1)

    with ThreadPoolExecutor(connection_count) as pool:
        futures = [pool.submit(send_queries, seed) for seed in range(connection_count)]
        try:
            yield outcomes
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def measure_analysts(analysts: list[Cluster], query_count: int, rate: float) -> str:
    """Send the same open-loop arrivals in every call, and return the table cells of their outcome."""
    generator, due_time = random.Random(0), time.monotonic()

    def measure_latency(index: int, start_time: float) -> float | None:
        is_answered = send_query(analysts[index % len(analysts)], ANALYST_QUERIES, random.Random(index))
        return time.monotonic() - start_time if is_answered else None

    with ThreadPoolExecutor(query_count) as pool:
        futures = []
        for index in range(query_count):
            due_time += generator.expovariate(rate)
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(pool.submit(measure_latency, index, due_time))
    latencies = [latency for future in futures if (latency := future.result()) is not None]
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive") if len(latencies) > 1 else [0.0] * 99
    return f"{query_count - len(latencies)} of {query_count} | {percentiles[49]:.2f} s | {percentiles[98]:.2f} s"


def create_principal(cluster: Cluster, directory: Path, name: str) -> Cluster:
    command = [cluster.binary, "token", "create", f"--secret-file={directory / 'cluster.secret'}", f"--name={name}"]
    principal = copy.copy(cluster)
    principal.token = subprocess.check_output(command, text=True).strip()
    return principal


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cores", type=parse_cores, default="0-2", help="the cores of the three nodes")
    parser.add_argument("--events", default="90e6")
    parser.add_argument("--queries", type=int, default=300, help="of the analysts, in each phase")
    parser.add_argument("--rate", type=float, default=10, help="of the analysts, per second")
    parser.add_argument("--connections", type=int, default=64, help="of the flood")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(
            arguments.binary, Path(directory), arguments.port, 1, cores=arguments.cores, has_core_per_node=True
        ) as cluster,
    ):
        cluster.run_command("bench", "load", f"--dataset={DATASET}", f"--events={arguments.events}")
        flooder = create_principal(cluster, Path(directory), "flooder")
        analysts = [create_principal(cluster, Path(directory), f"analyst-{index}") for index in range(ANALYST_COUNT)]
        measure_analysts(analysts, 5 * len(ANALYST_QUERIES), arguments.rate)
        print("| Flood | Analysts refused | p50 | p99 | Flood answered | Flood refused |\n|---|---|---|---|---|---|")
        print(f"| none | {measure_analysts(analysts, arguments.queries, arguments.rate)} | | |", flush=True)
        for name, (queries, shares_token) in FLOODS.items():
            with run_flood(flooder, queries, arguments.connections) as outcomes:
                cells = measure_analysts([flooder] if shares_token else analysts, arguments.queries, arguments.rate)
            print(f"| {name} | {cells} | {outcomes.count(True)} | {outcomes.count(False)} |", flush=True)


if __name__ == "__main__":
    main()
