"""A backup succeeds but cannot be restored if its events have more than about 2 KB of distinct text each.

Steps: load 70,000 NDJSON events, each with a random `payload` of 3,000 characters; the limit of a string is 64 KiB. Run
`backup` and `restore` with their default options, then `export` and `load`. `--control` uses 1,000 characters.

Got: `backup` and `export` exit with 0. `restore` and `load` fail with "the body has at least 188426116 bytes, and the limit
is 134217728", on every attempt and with every option, so the dataset cannot be recovered from its backup.

Expected: the restored and the reloaded dataset have 70,000 events. docs/limits.md: "Files and datasets have no size limit."

Cause: Parquet is decoded in batches of 65,536 rows whatever their size (crates/formats/src/reader.rs:179), and
`take_slice_batches` (grouping.rs:12) never splits a batch. `Loader::stage_slice` (crates/loader/src/lib.rs) thus sends a slice above the
128 MiB limit of a request, and treats the 413 as final. The export writes row groups without a limit on their bytes.
"""

import base64
import json
import random

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 70_000
PAYLOAD_LENGTH = 1000 if IS_CONTROL else 3000


def write_events(path):
    generator = random.Random(1)
    with open(path, "w") as file:
        for number in range(EVENT_COUNT):
            payload = base64.b64encode(generator.randbytes(PAYLOAD_LENGTH * 3 // 4)).decode()
            event = {
                "user_id": number % 5000,
                "timestamp": 1790000000 + number,
                "event_type": "bid",
                "payload": payload,
            }
            file.write(json.dumps(event) + "\n")


def case():
    with Cluster(1) as cluster:
        write_events(cluster.directory / "events.ndjson")
        result = cluster.run_command("load", "ads", cluster.directory / "events.ndjson")
        assert result.returncode == 0, result.stderr
        failures = []
        for save_command, read_command in (("backup", "restore"), ("export", "load")):
            result = cluster.run_command(save_command, "ads", cluster.directory / save_command)
            assert result.returncode == 0, result.stderr
            result = cluster.run_command(read_command, f"from_{save_command}", cluster.directory / save_command)
            if result.returncode != 0 or json.loads(result.stdout)["inserted_count"] != EVENT_COUNT:
                failures.append(
                    f"{read_command} exited with {result.returncode}: {result.stdout}{result.stderr.strip()}"
                )
        check(not failures, "; ".join(failures))


run_case(case)
