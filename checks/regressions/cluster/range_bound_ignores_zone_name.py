"""A bound such as `2026-11-02T00:00[Europe/Berlin]` is accepted, and read as UTC.

Steps: ana clicks at 23:30 UTC on November 1, which is November 2 in Berlin. `erase --to
'2026-11-02T00:00[Europe/Berlin]'` runs. The `from` and `to` of a query, an export and a replacement use the same
parser.
Got: exit status 0, and the click is deleted although it lies after the bound.
Expected: the click stays, because the zone is applied or the bound is refused.
Cause: `parse_instant` (crates/model/src/time.rs) falls back to jiff's `civil::DateTime`, which parses the RFC 9557
annotation and discards it.
Control: the zone is given with `--timezone`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01T23:30:00Z,click\n")
        assert cluster.run_command("load", "ads", path).returncode == 0
        bound = ["2026-11-02", "--timezone", "Europe/Berlin"] if IS_CONTROL else ["2026-11-02T00:00[Europe/Berlin]"]
        result = cluster.run_command("erase", "ads", "--yes", "--to", *bound)
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 1, f"exit status {result.returncode}, and the event after the bound is deleted")


run_case(case)
