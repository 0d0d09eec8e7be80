"""A queueing model of 300 one-core machines, which compares ways to divide and to order scans."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

NODE_COUNT = 300
QUERY_COUNT = 1000
MAX_RUNNING_QUERIES = 16
STEP_SECONDS = 0.002
# The relative costs of the ten standard shapes, scaled to a mean of 83 ms on a machine of mean speed.
SHAPE_COSTS = np.array([0.34, 0.52, 1.90, 0.20, 0.46, 0.16, 0.35, 0.18, 1.12, 0.96]) * 0.083 / 0.619
# Each machine loses most of its core for a second at a time, 3% of the time.
STALL_SECONDS, STALL_SHARE, STALL_SPEED = 1.0, 0.03, 0.3
# A machine that has finished takes 60% of its predecessor's remainder, at a fixed cost and with a colder cache.
MIN_REMAINING_SECONDS, STEAL_FIXED_SECONDS, STEAL_COST_FACTOR = 0.03, 0.005, 1.3


@dataclass(frozen=True)
class Policy:
    name: str
    is_chained: bool = False
    follows_speed: bool = False
    steals: bool = False
    service_weight: float = 0.0


def divide_work(policy: Policy, speeds: Vector) -> Vector:
    """Returns each machine's share, with a mean of 1, by levelling the replicas of each range in turn."""
    weights = speeds if policy.follows_speed else np.sign(speeds)
    first_nodes = np.arange(NODE_COUNT) if policy.is_chained else np.arange(NODE_COUNT) // 3 * 3
    replicas = (first_nodes[:, None] + np.arange(3)) % NODE_COUNT
    parts = weights[replicas] / weights[replicas].sum(axis=1, keepdims=True)
    for _ in range(300):
        loads = np.bincount(replicas.ravel(), parts.ravel(), NODE_COUNT)
        parts /= (loads / np.maximum(weights, 1e-9))[replicas] + 1e-9
        parts /= parts.sum(axis=1, keepdims=True)
    return np.bincount(replicas.ravel(), parts.ravel(), NODE_COUNT).astype(np.float64)


def steal_work(remaining: Vector, speeds: Vector, is_chained: bool) -> None:
    """Moves work of each query to the machines that have finished their part of it."""
    nodes = np.arange(NODE_COUNT)
    victims = (nodes - 1) % NODE_COUNT if is_chained else nodes // 3 * 3 + (nodes - 1) % 3
    is_stealing = (remaining == 0) & (speeds > 0) & (remaining[:, victims] > MIN_REMAINING_SECONDS)
    stolen = np.where(is_stealing, 0.6 * remaining[:, victims], 0)
    remaining[:, victims] -= stolen
    remaining += stolen * STEAL_COST_FACTOR + is_stealing * STEAL_FIXED_SECONDS


def simulate(policy: Policy, speeds: Vector, rate: float) -> Vector:
    """Returns the latency of each query, or infinities once one has taken 10 s."""
    random = np.random.default_rng(1)
    arrivals = random.exponential(1 / rate, QUERY_COUNT).cumsum()
    costs = random.choice(SHAPE_COSTS, QUERY_COUNT) * random.uniform(0.6, 1.4, QUERY_COUNT)
    shares = divide_work(policy, speeds * random.normal(1, 0.05, NODE_COUNT))
    remaining, priorities = np.zeros((2, MAX_RUNNING_QUERIES, NODE_COUNT))
    queries, latencies = np.full(MAX_RUNNING_QUERIES, -1), np.full(QUERY_COUNT, np.inf)
    nodes, stall_ends, next_query, now = np.arange(NODE_COUNT), np.zeros(NODE_COUNT), 0, 0.0
    while next_query < QUERY_COUNT or queries.max() >= 0:
        now += STEP_SECONDS
        if next_query < QUERY_COUNT and arrivals[next_query] <= now and queries.min() < 0:
            slot = queries.argmin()
            queries[slot], priorities[slot] = next_query, arrivals[next_query]
            remaining[slot] = shares * costs[next_query]
            next_query += 1
        stall_ends[random.random(NODE_COUNT) < STALL_SHARE * STEP_SECONDS / STALL_SECONDS] = now + STALL_SECONDS
        slots = np.where(remaining > 0, priorities, np.inf).argmin(axis=0)
        work = STEP_SECONDS * speeds * np.where(stall_ends > now, STALL_SPEED, 1)
        remaining[slots, nodes] = np.maximum(remaining[slots, nodes] - work, 0)
        priorities[slots, nodes] += STEP_SECONDS * policy.service_weight
        if policy.steals:
            steal_work(remaining, speeds, policy.is_chained)
        for slot in np.flatnonzero((queries >= 0) & ~remaining.any(axis=1)):
            latencies[queries[slot]], queries[slot] = now - arrivals[queries[slot]], -1
        if now - arrivals[queries[queries >= 0]].min(initial=now) > 10:
            break
    return latencies


def main() -> None:
    random = np.random.default_rng(0)
    healthy = random.uniform(2 / 3, 4 / 3, NODE_COUNT)
    degraded = healthy * random.permutation([0] * 3 + [1 / 3] * 15 + [1] * (NODE_COUNT - 18))
    chained = Policy("chained, by speed", is_chained=True, follows_speed=True)
    policies = [
        Policy("disjoint, thirds, service weight 2", service_weight=2),
        Policy("disjoint, thirds"),
        Policy("disjoint, by speed", follows_speed=True),
        Policy("disjoint, by speed, stealing", follows_speed=True, steals=True),
        chained,
        replace(chained, name="chained, by speed, stealing", steals=True),
        replace(chained, name="the same with a service weight of 2", steals=True, service_weight=2),
        replace(chained, name="the same with a service weight of 6", steals=True, service_weight=6),
    ]
    cases = [(healthy, rate) for rate in (2, 6, 8, 10)] + [(degraded, rate) for rate in (4, 6, 8)]
    print("| p50 / p99 | 2/s | 6/s | 8/s | 10/s | degraded: 4/s | 6/s | 8/s |")
    for policy in policies:
        runs = (simulate(policy, speeds, rate) for speeds, rate in cases)
        cells = ("{:.2f} / {:.2f}".format(*np.percentile(run, [50, 99])) if run.max() < 10 else "-" for run in runs)
        print(f"| {policy.name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
