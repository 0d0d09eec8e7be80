"""`load --replace-from` deletes live events that were first acknowledged after the command started.

Promise: "Events that are first committed after the load began are kept, such as late ones of the live feed"
(docs/deletion.md, Replacing a time range).

Steps, without a fault: start `producer | userseq load ads - --replace-from 2026-11-02 --replace-to 2026-11-03 --yes`.
The producer stands for a warehouse export. Once the command has read its first megabyte, the live feed sends a new late
event of that day and gets 200. Then the producer ends. With --control the late event is sent after the command has
ended.

Got: the command exits with 0 without a warning, and the late event is gone. It is in no input file, so it is lost.
Expected: the late event is kept, since it was first committed while the load was reading its input.

Cause: `load_files` (crates/userseq/src/commands/load.rs) calls `begin_load_with`, which fixes the base snapshot, only
after `open_inputs`, `choose_schema`, `fingerprint_inputs` and `read_part`. Those spool all of standard input, and with
--add-columns they infer types from the files. `ObjectLoad::run` (load_objects.rs) lists and infers first too. The
command shows neither that moment nor the base snapshot, so an operator cannot tell which events were deleted.
"""

import subprocess

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type\n"
CORRECTED_ROW_COUNT = 40_000


def send_event(cluster, user_id):
    body = f"{HEADER}{user_id},2026-11-02T11:00:00Z,{user_id}\n"
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        send_event(cluster, "old")
        argv = [
            cluster.binary_path,
            "load",
            "ads",
            "-",
            "--replace-from",
            "2026-11-02",
            "--replace-to",
            "2026-11-03",
            "--yes",
            "--url",
            cluster.urls[0],
        ]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as loader:
            # The rows exceed the pipe's buffer, so the write returns only once the command is reading them.
            rows = (f"user{index},2026-11-02T10:00:00Z,corrected\n" for index in range(CORRECTED_ROW_COUNT))
            loader.stdin.write(HEADER + "".join(rows))
            loader.stdin.flush()
            if not IS_CONTROL:
                send_event(cluster, "late")
        assert loader.returncode == 0, loader.returncode
        if IS_CONTROL:
            send_event(cluster, "late")
        # This request waits until every acknowledged commit is visible.
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        status, answer = cluster.query("ads", {"type": "count", "breakdown": ["event_type"], "min_snapshot": snapshot})
        assert status == 200, answer
        counts = {row["group"][0]: row["events"] for row in answer["rows"]}
        expected = {"corrected": CORRECTED_ROW_COUNT, "late": 1}
        check(counts == expected, f"the events by type are {counts}, expected {expected}")


run_case(case)
