"""A fractional epoch and RFC 3339 text of one instant are two events, if they have no id or the second write is live.

Steps: write an event at 1793527200.1234567, and then at 2026-11-01T10:00:00.1234567Z: with `ingest` and then `load` without
an id, and with `load` and then `ingest` with one.
Got: each counts twice, a microsecond apart.
Expected: each counts once, or the second write is refused.
Cause: a fractional epoch is rounded and every other form is truncated. The reload check looks up the other microsecond only
for the rows of a load that have an `event_id`.
Control: the seventh digit is below 5.
"""

from harness import IS_CONTROL, Cluster, check, run_case

FRACTION = ".1234564" if IS_CONTROL else ".1234567"
TIMESTAMPS = [f"1793527200{FRACTION}", f"2026-11-01T10:00:00{FRACTION}Z"]
HEADER = "user_id,timestamp,event_type,event_id\n"


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for event_type, event_id, commands in [("buy", "e7", ["load", "ingest"]), ("view", "", ["ingest", "load"])]:
            for command, timestamp in zip(commands, TIMESTAMPS, strict=True):
                path = cluster.write_file("events.csv", f"{HEADER}ana,{timestamp},{event_type},{event_id}\n")
                result = cluster.run_command(command, "ads", path)
                assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["event_type"]})[1]["rows"]
        counts = {row["group"][0]: row["events"] for row in rows}
        check(counts == {"buy": 1, "view": 1}, f"one event of each type counts as {counts}")


run_case(case)
