"""`ingest` of standard input rewrites labels by looking at one value, so the nightly load of the same rows doubles events.

Steps: a CSV without `event_id` has the `string` property `browser_version` with 17.2 and 120.0. It is piped to `userseq ingest`,
and later loaded as a file.
Got: the stream stores "120" and the file "120.0". Both commands exit with 0 and no warning, and 2 rows give 3 events. A text column
with one value such as 2026/12/31 behaves alike (the stream stores "2026-12-31").
Expected: 2 events, or an error that asks for `--float-labels`. docs/loading.md: "A value is never guessed", and the rules are the same
for `load` and `ingest`; beside another number with a dot, 120.0 is text.
Cause: crates/formats/src/parse/conventions.rs:49 takes a stream's single cell as the evidence of its whole column, and
crates/formats/src/parse/respell.rs:60 then picks a reading. The reload check looks only for the opposite change.
Control: `ingest` reads the file instead of standard input.
"""

from harness import IS_CONTROL, Cluster, check, run_case

CONTENT = """user_id,timestamp,event_type,browser_version
ana,2026-11-01T10:00:00Z,view,17.2
ben,2026-11-01T10:00:01Z,view,120.0
"""


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"browser_version": "string"}})[0] == 200
        path = cluster.write_file("events.csv", CONTENT)
        outcome = cluster.run_command("ingest", "ads", path if IS_CONTROL else "-", input=CONTENT)
        assert outcome.returncode == 0 or "--float-labels" in outcome.stderr, outcome.stderr
        outcome = cluster.run_command("load", "ads", path)
        check(outcome.returncode == 0, f"the load of the same rows failed: {outcome.stderr.strip()}")
        rows = cluster.query("ads", {"type": "count", "breakdown": ["browser_version"]})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        check(event_counts == {"17.2": 1, "120.0": 1}, f"2 rows gave the events {event_counts}")


run_case(case)
