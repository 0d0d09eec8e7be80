"""Compares placements in the queueing model: latency, repair time, cache movement and the risk of simultaneous failures.

A placement is an array by layer, partition and zone. Each layer has every machine once, so a machine stores one partition
per layer, and the partitions of a layer can be levelled together.
"""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from math import comb

import numpy as np
from model import (
    MACHINE_COUNT,
    MACHINES,
    MIN_LAG_SECONDS,
    TAKEOVER_FIXED_SECONDS,
    Case,
    Policy,
    Simulation,
    Vector,
    measure_latencies,
)
from numpy.typing import NDArray

Indexes = NDArray[np.intp]

ZONE_SIZE = MACHINE_COUNT // 3
# What each store adds to a scan, in mean shares.
STORE_COST = 0.01
POLICY = Policy("", True, True, 700, True, False, sizes_takeovers=True, lag_fraction=0.1)


@dataclass(frozen=True)
class Design:
    name: str
    kind: str
    layer_count: int
    # The weights of the preference costs in the first and the last sweep.
    preference_weights: tuple[float, float] = (0.5, 0.01)
    sweep_count: int = 60

    def create_placement(self) -> Indexes:
        layers, indexes, zones = np.ogrid[: self.layer_count, :ZONE_SIZE, :3]
        if self.kind == "ring":
            return np.asarray((3 * indexes + layers + zones) % MACHINE_COUNT)
        positions = (indexes + zones * layers) % ZONE_SIZE
        if self.kind == "random":
            positions = np.random.default_rng(3).permuted(positions, axis=1)
        return np.asarray(3 * positions + zones)

    def level_parts(self, speeds: Vector) -> Vector:
        """Returns what each replica scans of its partition, in mean shares."""
        placement, width = self.create_placement(), 3 / self.layer_count
        speeds = np.maximum(speeds / speeds.mean(), 1e-9)
        costs = np.random.default_rng(4).random(placement.shape)
        if self.kind == "ring":
            costs = np.broadcast_to(np.array([1.0, 0, 1]), placement.shape)
        parts: Vector = width * speeds[placement] / speeds[placement].sum(2, keepdims=True)
        shares = np.bincount(placement.ravel(), parts.ravel(), MACHINE_COUNT)
        for weight in np.geomspace(*self.preference_weights, self.sweep_count):
            for layer, machines in enumerate(placement):
                levels = (shares[machines] - parts[layer]) / speeds[machines] + weight * costs[layer]
                final_levels = np.full((ZONE_SIZE, 1), np.inf)
                for _ in range(3):
                    weights = speeds[machines] * (levels <= final_levels)
                    final_levels = (width + (weights * levels).sum(1, keepdims=True)) / weights.sum(1, keepdims=True)
                steps = np.maximum(final_levels - levels, 0) * speeds[machines] - parts[layer]
                factors = np.where(steps < -1e-12, parts[layer] / np.maximum(-steps, 1e-12), 1.8).min(1, keepdims=True)
                steps *= factors.clip(1, 1.8)
                parts[layer] += steps
                shares[machines] += steps
        return np.where(parts > width / 200, parts, 0)


class PlacedSimulation(Simulation):
    """A machine scans its parts in the order of their layers, and only the replicas of its last part can take over."""

    def __init__(self, design: Design, case: Case) -> None:
        super().__init__(POLICY, case)
        self.design, self.update_count, placement = design, 0, design.create_placement()
        self.layers = np.broadcast_to(np.arange(design.layer_count)[:, None, None], placement.shape)
        self.placement, self.part_ends = placement, np.zeros((MACHINE_COUNT, design.layer_count + 1))
        self.helpers = np.zeros((2, MACHINE_COUNT, design.layer_count), np.intp)
        for offset in range(2):
            self.helpers[offset, placement, self.layers] = np.roll(placement, offset + 1, axis=2)

    def update_shares(self) -> None:
        self.update_count += 1
        if self.update_count % 10 == 1:
            parts = self.design.level_parts(np.exp(self.log_speeds).clip(0.1) * np.sign(self.base_speeds))
            self.part_ends[self.placement, self.layers + 1] = parts + STORE_COST * (parts > 0)
            self.part_ends = self.part_ends.cumsum(1)
            self.shares = self.part_ends[:, -1].copy()

    def take_over(self, now: float) -> None:
        for slot in np.flatnonzero(self.slot_starts < np.inf).tolist():
            lag, cost = max(MIN_LAG_SECONDS, (now - self.slot_starts[slot]) / 10), self.slot_costs[slot]
            for helpers_by_layer in self.helpers:
                is_free = (self.own_work[slot] + self.taken_work[slot] == 0) & (now - self.end_times[slot] > lag)
                if not (is_free := is_free & (self.base_speeds > 0)).any():
                    break
                ends = (1 - self.released_work[slot] / self.initial_work[slot].clip(1e-9)) * self.shares
                layers = (self.part_ends[:, 1:-1] < ends[:, None] - 1e-6).sum(1)
                helpers, remaining = helpers_by_layer[MACHINES, layers], self.own_work[slot]
                own_seconds, helper_seconds = remaining / self.total_speeds, remaining / self.total_speeds[helpers]
                fractions = (own_seconds - TAKEOVER_FIXED_SECONDS) / (own_seconds + helper_seconds + 1e-9)
                fractions *= fractions * own_seconds >= TAKEOVER_FIXED_SECONDS
                fractions = np.where(self.oldest_slots == slot, fractions.clip(0), 0.99) * (remaining > 0.02 * cost)
                limits = np.minimum(
                    (ends - self.part_ends[MACHINES, layers]) * cost, self.initial_work[slot, helpers] / 2
                )
                taken = np.minimum(fractions * remaining, limits) * is_free[helpers]
                stragglers = np.flatnonzero(taken > 0)
                stragglers = stragglers[np.unique(helpers[stragglers], return_index=True)[1]]
                self.taken_work[slot, helpers[stragglers]] += taken[stragglers] + TAKEOVER_FIXED_SECONDS / 2
                self.own_work[slot, stragglers] -= taken[stragglers]
                self.released_work[slot, stragglers] += taken[stragglers]


def simulate(design: Design, case: Case) -> str:
    return measure_latencies(PlacedSimulation(design, case), case)


def describe_structure(design: Design) -> list[str]:
    placement, speeds = design.create_placement(), np.random.default_rng(0).lognormal(0, 0.25, MACHINE_COUNT)
    parts, groups = design.level_parts(speeds), placement.reshape(-1, 3)
    dead_parts = [design.level_parts(speeds * (MACHINES != machine)) for machine in range(0, MACHINE_COUNT, 31)]
    times = np.bincount(placement.ravel(), parts.ravel()) / (speeds / speeds.mean())
    # Replica sets rarely fail together, so their chances add up.
    risks = [f"{100 * len(groups) * comb(count, 3) / comb(MACHINE_COUNT, 3):.2g}" for count in (3, 5, 10)]
    return [
        str(np.unique(groups[(groups == 0).any(1)]).size - 1),
        f"{(parts > 0).sum() / MACHINE_COUNT:.1f}",
        f"{times.max():.2f}",
        f"{np.mean([(other - parts).clip(0).sum() for other in dead_parts]):.1f}",
        ", ".join(risks) + "%",
    ]


def main() -> None:
    designs = [
        Design("ring", "ring", 3, (0.003, 0.003), 200),
        Design("8 nearby, thirds", "nearby", 8, (1e-9, 1e-9)),
        Design("8 nearby", "nearby", 8),
        Design("8 random", "random", 8),
        Design("16 nearby", "nearby", 16),
    ]
    cases = [Case(f"{rate}/s", rate) for rate in (2, 8, 10)]
    cases += [Case("degraded, 9/s", 9, fault="degraded"), Case("zone down, 6/s", 6, fault="zone")]
    columns = ["peers", "stores scanned", "longest scan", "shares moved by a death", "risk with 3, 5, 10 dead"]
    print(f"| | {' | '.join(columns + [case.name for case in cases])} |")
    with ProcessPoolExecutor(3) as pool:
        for design in designs:
            cells = describe_structure(design) + list(pool.map(simulate, [design] * len(cases), cases))
            print(f"| {design.name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
