"""The phases of a production day: the traffic of each, and the fault that the machines inject meanwhile."""

from dataclasses import dataclass

# The full feed is production's peak on the machines of the production test, which have a 32nd of its cores.
FULL_FEED_FACTOR = 32


@dataclass(frozen=True)
class Phase:
    query_rate: float
    # A night has no fixed duration, since its load has none.
    seconds: float | None
    faults: tuple[str, ...] = ()
    feed_factor: float = 1


# The rates are targets. The faults are the methods `inject_<name>` of `Faults`.
PHASES = {
    "evening": Phase(12, 250),
    "full-feed": Phase(6, 150, ("leader_crash", "zone_pause"), FULL_FEED_FACTOR),
    "night": Phase(10, None),
    "zone": Phase(7, 180, ("zone_crash",)),
    "restart": Phase(7, 180, ("rolling_restart",)),
    "slow": Phase(8.5, 120, ("slow_machines",)),
    "pause": Phase(8.5, 90, ("node_pause",)),
    # It outlasts the default delay of a repair, which is five minutes.
    "loss": Phase(10, 480, ("machine_loss",)),
    "repaired": Phase(10, 300),
}
