"""Time-decay credit leaves its documented tolerance when a group has purchases and refunds.

Promise: docs/queries.md: fractional credit "is within 10^-9 relative plus 10^-6 absolute of the exact share".

Steps, on one node:
1. A user clicks on the campaigns `spring` and `summer`, 3 days apart, and buys for 1,000,000,000 (1,000 in micros).
2. Another user clicks on `spring`, and has a conversion with the value -426,000,000, a refund. With --control its value
   is positive.
3. Run a `time_decay` attribution by campaign, and compare the value of `spring` with 50-digit arithmetic.

Got: 275594.816177 instead of 275594.818845, an error of ten times the tolerance.
Expected: an error of at most 1e-9 of the exact value plus 1e-6. Documenting the tolerance as relative to the sum of the
absolute values of the shares would also settle it.

Cause: the weights come from a polynomial with a relative error of up to 5e-11
(crates/engine/src/analyses/attribution/decay.rs, `EXP2_COEFFICIENTS`). That error is relative to each conversion's
value, and remains when values of both signs cancel.
"""

import decimal
from decimal import Decimal

from harness import IS_CONTROL, Cluster, check, run_case

PURCHASE_VALUE = 1_000_000_000
SECOND_VALUE = 426_000_000 if IS_CONTROL else -426_000_000
EVENTS_CSV = f"""user_id,timestamp,event_type,campaign,revenue
ana,2026-11-01T00:00:00Z,click,spring,
ana,2026-11-04T00:00:00Z,click,summer,
ana,2026-11-05T00:00:00Z,purchase,,{PURCHASE_VALUE}
ben,2026-11-01T00:00:00Z,click,spring,
ben,2026-11-02T00:00:00Z,purchase,,{SECOND_VALUE}
"""
QUERY = {
    "type": "attribution",
    "conversion": {"event": "purchase"},
    "value": "revenue",
    "touches": [{"event": "click"}],
    "breakdown": ["campaign"],
    "models": ["time_decay"],
    "half_life": "7d",
}


def case():
    decimal.getcontext().prec = 50
    spring_weight, summer_weight = (Decimal(2) ** (Decimal(-age_days) / 7) for age_days in (4, 1))
    expected_value = PURCHASE_VALUE * spring_weight / (spring_weight + summer_weight) + SECOND_VALUE
    with Cluster(node_count=1) as cluster:
        process = cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
        assert process.returncode == 0, process.stderr
        status, answer = cluster.query("ads", QUERY)
        assert status == 200, answer
    value = Decimal(next(row["value"] for row in answer["rows"] if row["group"] == ["spring"]))
    error, tolerance = abs(value - expected_value), abs(expected_value) * Decimal("1e-9") + Decimal("1e-6")
    check(
        error <= tolerance,
        f"spring has {value:.6f}, expected {expected_value:.6f}: error {error:.6f}, tolerance {tolerance:.6f}",
    )


run_case(case)
