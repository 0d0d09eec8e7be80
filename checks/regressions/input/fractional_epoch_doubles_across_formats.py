"""Half of a feed's events count twice after the nightly load, if the feed writes its times as `time.time()` does.

Steps: send live events with ids and epoch seconds such as 1793527200.1234567. Load the same events from a file that has
exactly those instants in RFC 3339, such as 2026-11-01T10:00:00.1234567Z.
Got: each event whose seventh digit is 5 or more counts twice, a microsecond apart. Parquet nanoseconds and epoch nanoseconds
read like the RFC 3339 text. An `event_id` does not help, since the timestamp is part of the identity.
Expected: each counts once. docs/loading.md: loading a file twice adds nothing "in whatever format".
Cause: `parse_fractional_epoch` (crates/formats/src/parse/timestamp.rs) rounds to microseconds, while `take_time`,
`convert_epoch` and `convert_to_microseconds` (arrow/column.rs) truncate. A fix must also find the rows that are stored rounded.
Control: every seventh digit is below 5.
"""

from harness import IS_CONTROL, Cluster, check, run_case

DIGITS = range(5 if IS_CONTROL else 10)


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        body = "\n".join(
            f'{{"user_id": "ana", "timestamp": 179352720{digit}.123456{digit}, "event_type": "buy", "event_id": {digit}}}'
            for digit in DIGITS
        )
        status, reply = cluster.request(
            "POST", "/v1/datasets/ads/events", body, {"Content-Type": "application/x-ndjson"}
        )
        assert status == 200, reply
        rows = "".join(f"ana,2026-11-01T10:00:0{digit}.123456{digit}Z,buy,{digit}\n" for digit in DIGITS)
        path = cluster.write_file("nightly.csv", f"user_id,timestamp,event_type,event_id\n{rows}")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"][0]["events"]
        check(event_count == len(DIGITS), f"{len(DIGITS)} purchases count as {event_count}")


run_case(case)
