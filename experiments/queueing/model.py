"""A queueing model of 300 one-core machines, which compares ways to divide scans and to cache their data.

Machine i stores the ranges i - 2, i - 1 and i of a ring. A range is one mean share, and so is the unit of cache size.
"""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

MACHINE_COUNT = 300
MACHINES = np.arange(MACHINE_COUNT)
QUERY_COUNT = 800
# The first queries teach the speeds, and are not counted.
WARM_UP_QUERY_COUNT = 100
MAX_RUNNING_QUERIES = 32
STEP_SECONDS = 0.004
MAX_LATENCY_SECONDS = 10
# The relative costs of the ten standard shapes, scaled to a mean of 77 ms on a machine of median speed.
SHAPE_COSTS = np.array([17, 23, 79, 9, 19, 8, 15, 8, 41, 39]) * 0.077 / 25.8
# Each machine loses most of its core for a second at a time, 3% of the time.
STALL_SECONDS, STALL_SHARE, STALL_SPEED = 1.0, 0.03, 0.3
# The parts of a core that the feed takes on every machine, and that roles take on some.
FEED_LOAD, LEADER_LOAD, VOTER_LOAD, WRITER_LOAD, WRITER_COUNT = 0.08, 0.33, 0.12, 0.1, 9
# A mean query reads this much of a share, whose used columns take 770 MB.
QUERY_MEGABYTES = 300
TAKEOVER_FIXED_SECONDS, MIN_LAG_SECONDS = 0.008, 0.015


@dataclass(frozen=True)
class Policy:
    name: str
    spreads_roles: bool = False
    evicts_in_proportion: bool = False
    disk_megabytes_per_second: float = 200
    counts_disk_time: bool = False
    penalizes_lateness: bool = True
    # The machines that may take over from machine i, as offsets among the live machines.
    helper_offsets: tuple[int, ...] = (1,)
    # Whether a takeover is sized so that both machines finish together, and not 60% of the remainder.
    sizes_takeovers: bool = False
    lag_fraction: float = 0.2
    edge_penalty: float = 0.01


@dataclass(frozen=True)
class Case:
    name: str
    rate: float
    cache_size: float = 2.9
    fault: str = ""


def draw_speeds(policy: Policy, case: Case) -> Vector:
    """Returns speeds that differ by up to a factor of four, less the roles. A dead machine has speed 0."""
    random = np.random.default_rng(0)
    available = np.full(MACHINE_COUNT, 1 - FEED_LOAD)
    voters = [0, 1, 2, 186, 187] if policy.spreads_roles else [0, 1, 2, 3, 4]
    available[voters] -= [LEADER_LOAD] + [VOTER_LOAD] * 4
    available[(-4 - np.arange(WRITER_COUNT) * (71 if policy.spreads_roles else 4)) % MACHINE_COUNT] -= WRITER_LOAD
    factors = {
        "": np.ones(MACHINE_COUNT),
        "degraded": np.random.default_rng(2).permutation([0] * 3 + [1 / 3] * 15 + [1] * (MACHINE_COUNT - 18)),
        "voters": np.where(np.isin(MACHINES, [1, 8]), 0.0, 1.0),
        "zone": np.sign(MACHINES % 3),
    }
    speeds: Vector = random.lognormal(0, 0.25, MACHINE_COUNT).clip(0.45, 1.8) * available * factors[case.fault]
    return speeds


def level_shares(policy: Policy, speeds: Vector, parts: Vector) -> Vector:
    """Levels `parts`, the fractions of each range on its three machines, and returns each machine's share."""
    replicas = (MACHINES[:, None] + np.arange(3)) % MACHINE_COUNT
    speeds = np.maximum(speeds / speeds.mean(), 1e-9)
    penalties = policy.edge_penalty * np.array([1, 0, 1])
    for ranges in [MACHINES[offset::3] for offset in range(3)] * 30:
        shares, machines = np.bincount(replicas.ravel(), parts.ravel(), MACHINE_COUNT), replicas[ranges]
        levels = (shares[machines] - parts[ranges]) / speeds[machines] + penalties
        final_levels = np.full((len(ranges), 1), np.inf)
        for _ in range(3):
            weights = speeds[machines] * (levels <= final_levels)
            final_levels = (1 + (weights * levels).sum(1, keepdims=True)) / weights.sum(1, keepdims=True)
        parts[ranges] = np.maximum(final_levels - levels, 0) * speeds[machines]
    return np.bincount(replicas.ravel(), parts.ravel(), MACHINE_COUNT).astype(np.float64)


def compute_disk_factors(policy: Policy, case: Case, shares: Vector) -> Vector:
    """Returns each machine's time on disk for a unit of work, if it scans its share in a loop."""
    excess = np.maximum(shares / case.cache_size, 1)
    misses = 1.2 * (1 - 1 / excess) if policy.evicts_in_proportion else 1 - np.exp(-4.5 * (excess - 1))
    factors: Vector = misses * QUERY_MEGABYTES / policy.disk_megabytes_per_second / SHAPE_COSTS.mean()
    return factors


class Simulation:
    """The running queries, in slots. Arrays are by slot and machine unless their names say otherwise."""

    def __init__(self, policy: Policy, case: Case) -> None:
        self.policy, self.case, self.base_speeds = policy, case, draw_speeds(policy, case)
        self.log_speeds, self.log_penalties, self.sampled_seconds = (
            np.zeros(MACHINE_COUNT),
            np.zeros(MACHINE_COUNT),
            0.2,
        )
        self.parts = np.full((MACHINE_COUNT, 3), 1 / 3)
        self.shares, self.disk_factors, self.total_speeds = np.zeros((3, MACHINE_COUNT))
        self.oldest_slots = np.zeros(MACHINE_COUNT, np.intp)
        shape = (MAX_RUNNING_QUERIES, MACHINE_COUNT)
        self.own_work, self.taken_work, self.released_work, self.initial_work = np.zeros((4, *shape))
        self.busy_seconds, self.end_times = np.zeros((2, *shape))
        self.slot_starts, self.slot_costs = np.full(MAX_RUNNING_QUERIES, np.inf), np.zeros(MAX_RUNNING_QUERIES)

    def update_shares(self) -> None:
        speeds = np.exp(self.log_speeds - self.log_penalties).clip(0.1) * np.sign(self.base_speeds)
        self.shares = level_shares(self.policy, speeds, self.parts)
        self.disk_factors = compute_disk_factors(self.policy, self.case, self.shares)

    def start_query(self, slot: int, cost: float, now: float) -> None:
        self.slot_starts[slot], self.slot_costs[slot] = now, cost
        self.own_work[slot] = self.initial_work[slot] = np.where(self.base_speeds > 0, self.shares * cost, 0)
        self.released_work[slot] = self.busy_seconds[slot] = 0
        self.end_times[slot] = now

    def scan_for_step(self, speeds: Vector, now: float) -> None:
        """Gives each machine one step of its oldest query."""
        has_work = (self.own_work > 0) | (self.taken_work > 0)
        slots = np.where(has_work, self.slot_starts[:, None], np.inf).argmin(axis=0)
        total_speeds = speeds / (1 + speeds * self.disk_factors)
        is_own, work = self.own_work[slots, MACHINES] > 0, STEP_SECONDS * total_speeds
        counted_seconds = STEP_SECONDS if self.policy.counts_disk_time else work / np.maximum(speeds, 1e-9)
        self.busy_seconds[slots, MACHINES] += is_own * counted_seconds
        self.end_times[slots[is_own], MACHINES[is_own]] = now
        for remaining in (self.own_work, self.taken_work):
            remaining[slots, MACHINES] = np.maximum(remaining[slots, MACHINES] - work, 0)
        self.oldest_slots, self.total_speeds[:] = slots, total_speeds.clip(1e-9)

    def take_over(self, now: float) -> None:
        policy, slots = self.policy, np.flatnonzero(self.slot_starts < np.inf)
        lags = np.maximum(MIN_LAG_SECONDS, (now - self.slot_starts[slots]) * policy.lag_fraction)[:, None]
        for offset in policy.helper_offsets:
            stragglers, is_live = MACHINES.copy(), self.base_speeds > 0
            stragglers[is_live] = np.roll(MACHINES[is_live], offset)
            is_free = (self.own_work[slots] + self.taken_work[slots] == 0) & is_live
            is_free &= now - self.end_times[slots] > lags
            remaining = self.own_work[slots][:, stragglers]
            if policy.sizes_takeovers:
                own_seconds, helper_seconds = remaining / self.total_speeds[stragglers], remaining / self.total_speeds
                fraction: Vector = (own_seconds - TAKEOVER_FIXED_SECONDS) / (own_seconds + helper_seconds + 1e-9)
                fraction *= (fraction * own_seconds >= TAKEOVER_FIXED_SECONDS) & (fraction > 0)
                fraction = np.where(self.oldest_slots[stragglers] == slots[:, None], fraction, 0.99)
                fraction *= remaining > 0.02 * self.slot_costs[slots, None]
                limit = self.initial_work[slots] / 2
            else:
                fraction = np.where(remaining > 0.1 * self.initial_work[slots][:, stragglers], 0.6, 0.0)
                limit = self.initial_work[slots] / 2 - self.released_work[slots][:, stragglers]
            taken = is_free * np.minimum(fraction * remaining, limit).clip(0)
            self.taken_work[slots] += taken + (taken > 0) * TAKEOVER_FIXED_SECONDS / 2
            self.own_work[np.ix_(slots, stragglers)] -= taken
            self.released_work[np.ix_(slots, stragglers)] += taken

    def add_sample(self, slot: int) -> None:
        """Updates the estimates of speed from a finished query."""
        is_sampled = self.busy_seconds[slot] > 0
        busy_seconds = self.busy_seconds[slot, is_sampled] - STEP_SECONDS / 2
        log_speeds = np.log((self.initial_work[slot] - self.released_work[slot])[is_sampled] / busy_seconds.clip(1e-4))
        weight = min(float(np.median(busy_seconds)), 0.25)
        self.sampled_seconds = min(self.sampled_seconds + weight, 2.5)
        steps = (log_speeds - np.median(log_speeds) - self.log_speeds[is_sampled]).clip(-1, 1)
        self.log_speeds[is_sampled] += steps * weight / self.sampled_seconds
        if self.policy.penalizes_lateness:
            elapsed = self.end_times[slot] - self.slot_starts[slot]
            is_late = elapsed > max(np.median(elapsed) + 0.3, np.median(elapsed) * 1.5)
            penalties = np.minimum(self.log_penalties + np.log(1.25), np.log(6))
            self.log_penalties = np.where(is_late, penalties, self.log_penalties * 0.95)


def simulate(policy: Policy, case: Case) -> str:
    return measure_latencies(Simulation(policy, case), case)


def measure_latencies(simulation: Simulation, case: Case) -> str:
    """Returns the p50 and the p99, or a dash once a query has taken too long."""
    random = np.random.default_rng(1)
    rates = np.where(np.arange(QUERY_COUNT) < WARM_UP_QUERY_COUNT, 3, case.rate)
    arrivals = random.exponential(1 / rates).cumsum()
    costs = random.choice(SHAPE_COSTS, QUERY_COUNT) * random.uniform(0.6, 1.4, QUERY_COUNT)
    queries, latencies = np.full(MAX_RUNNING_QUERIES, -1), np.zeros(QUERY_COUNT)
    stall_ends, next_query, now, next_update = np.zeros(MACHINE_COUNT), 0, 0.0, 0.0
    while next_query < QUERY_COUNT or queries.max() >= 0:
        now = now + STEP_SECONDS if queries.max() >= 0 else max(now, arrivals[next_query])
        if next_query < QUERY_COUNT and arrivals[next_query] <= now and queries.min() < 0:
            if now >= next_update:
                simulation.update_shares()
                next_update = now + 0.3
            slot = int(queries.argmin())
            simulation.start_query(slot, costs[next_query], now)
            queries[slot], next_query = next_query, next_query + 1
        stall_ends[random.random(MACHINE_COUNT) < STALL_SHARE * STEP_SECONDS / STALL_SECONDS] = now + STALL_SECONDS
        simulation.scan_for_step(simulation.base_speeds * np.where(stall_ends > now, STALL_SPEED, 1), now)
        simulation.take_over(now)
        is_running = (simulation.own_work + simulation.taken_work).any(axis=1)
        for slot in np.flatnonzero((queries >= 0) & ~is_running).tolist():
            simulation.add_sample(slot)
            latencies[queries[slot]], queries[slot] = now - arrivals[queries[slot]], -1
            simulation.slot_starts[slot] = np.inf
        if now - arrivals[queries[queries >= 0]].min(initial=now) > MAX_LATENCY_SECONDS:
            return "-"
    return "{:.2f} / {:.2f}".format(*np.percentile(latencies[WARM_UP_QUERY_COUNT:], [50, 99]))


def main() -> None:
    policies = [Policy("one helper, lateness penalty")]

    def add_policy(name: str, **changes: Any) -> None:
        policies.append(replace(policies[-1], name=name, **changes))

    add_policy("+ roles spread", spreads_roles=True)
    add_policy("+ proportional eviction, read-ahead", evicts_in_proportion=True, disk_megabytes_per_second=700)
    add_policy("+ disk time in speeds", counts_disk_time=True)
    add_policy("+ two helpers, sized takeovers", helper_offsets=(1, -1), sizes_takeovers=True, lag_fraction=0.1)
    add_policy("+ no lateness penalty", penalizes_lateness=False)
    add_policy("+ edge penalty of 0.3%", edge_penalty=0.003)
    cases = [Case(f"{rate}/s", rate) for rate in (2, 8, 10)]
    cases += [Case("degraded, 8/s", 8, fault="degraded"), Case("zone down, 5/s", 5, fault="zone")]
    cases += [Case("2 dead by the voters, half the cache, 8/s", 8, cache_size=1.4, fault="voters")]
    print(f"| p50 / p99 | {' | '.join(case.name for case in cases)} |")
    with ProcessPoolExecutor(3) as pool:
        for policy in policies:
            print(f"| {policy.name} | {' | '.join(pool.map(simulate, [policy] * len(cases), cases))} |", flush=True)


if __name__ == "__main__":
    main()
