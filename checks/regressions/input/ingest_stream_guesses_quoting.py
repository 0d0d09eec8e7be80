r"""`ingest` of standard input guesses the quoting from the first rows, so values and event counts depend on timing.

Steps: three rows without an `event_id` in PostgreSQL's text format (`COPY ... TO STDOUT`) have the titles `27" monitor`,
`two\nlines` (an escaped line end) and `AC\\DC`. They are written to `userseq ingest` at once. Then the same bytes are sent
again, as after a failure, with the rows a second apart.
Got: both commands exit with 0 and no warning. The first decodes the escapes, the second stores them undecoded, and the dataset has
5 events. Any stream longer than one read of the pipe can be read differently from the same bytes in a file.
Expected: 3 events with the decoded titles, or an error that asks for `--quoting`. docs/cli.md: sending the input again "adds no
duplicates". docs/loading.md: "A value is never guessed".
Cause: crates/formats/src/text/mod.rs:93 fixes the quoting at the first row that has a quote or a backslash, and for a stream
`reopen_rows` (line 106) has only the lines of the current read. Later rows that contradict the choice are not checked.
Control: the rows are written at once both times.
"""

import os
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, run_case

LINES = [
    "user_id\ttimestamp\tevent_type\ttitle\n",
    'ana\t2026-11-01T10:00:00Z\tview\t27" monitor\n',
    "ben\t2026-11-01T10:00:01Z\tview\ttwo\\nlines\n",
    "cat\t2026-11-01T10:00:02Z\tview\tAC\\\\DC\n",
]
EXPECTED_TITLES = {'27" monitor', "two\nlines", "AC\\DC"}


def ingest_stream(cluster, chunks):
    process = subprocess.Popen(
        [cluster.binary_path, "ingest", "ads"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
        env={**os.environ, "USERSEQ_URL": ",".join(cluster.urls)},
    )
    try:
        for chunk in chunks:
            process.stdin.write(chunk.encode())
            time.sleep(1)
    except BrokenPipeError:
        pass
    stdout, stderr = process.communicate(timeout=60)
    print(f"exit {process.returncode}: {stdout.decode().strip()} {stderr.decode().strip()}")
    assert process.returncode == 0 or b"--quoting" in stderr, stderr


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"title": "string"}})[0] == 200
        ingest_stream(cluster, ["".join(LINES)])
        ingest_stream(cluster, ["".join(LINES)] if IS_CONTROL else LINES)
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        rows = cluster.query("ads", {"type": "count", "breakdown": ["title"], "min_snapshot": snapshot})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        check(
            set(event_counts) <= EXPECTED_TITLES and sum(event_counts.values()) <= 3,
            f"3 rows gave the events {event_counts}",
        )


run_case(case)
