"""`userseq backup` of a 14 MB dataset with many sparse properties takes gigabytes on a node, and ends all nodes in turn.

Promises: budgets follow `--memory-limit`; data may exceed memory; 1,000 properties.
Steps: three nodes with `--memory-limit 1GB`. A watchdog stands in for the kernel's OOM killer: it kills a node whose
    anonymous memory exceeds 1.5 times the limit. Load 1.2 million events of 200 types, each type with five properties of
    its own. Run `userseq backup` with its defaults.
Got: the load needs about 100 MB. The backup takes a node to over 2 GB, so it is killed. The client fails over, and the other
    nodes are killed too. `userseq export` and `GET D/export` (role `read`) do the same.
Expected: the backup succeeds within the limit, as it does if all types share five properties (`--control`).
Cause: exports are sized by rows alone, and no budget counts them. `create_column` (crates/storage/src/build/export.rs) makes
    every property dense for `BATCH_ROWS` = 65,536 rows, `encode_page` (crates/cluster/src/export.rs) holds a page of up to a
    million such rows, the reader holds two pages, and the Parquet writer a row group of a million rows.
"""

import json
import random
import re
import threading
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

EVENT_COUNT, TYPE_COUNT, PROPERTIES_PER_TYPE = 1_200_000, 200, 5
MAX_RESIDENT_BYTES = 1_500_000_000


def get_anonymous_bytes(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * 1024
    except (OSError, AttributeError):
        return 0


def enforce_memory_cap(cluster, stop_event, peak_bytes):
    while not stop_event.wait(0.02):
        for index, pid in list(cluster.pids.items()):
            peak_bytes[0] = max(peak_bytes[0], byte_count := get_anonymous_bytes(pid))
            if byte_count > MAX_RESIDENT_BYTES:
                cluster.signal_node(index, 9)


def list_exited_nodes(cluster):
    return [index for index, pid in cluster.pids.items() if has_exited(pid)]


def write_events(path):
    generator = random.Random(1)
    with open(path, "w") as output:
        for event_id in range(EVENT_COUNT):
            type_index = generator.randrange(TYPE_COUNT)
            event = {
                "user_id": generator.randrange(50_000),
                "timestamp": "2026-05-01T00:00:00Z",
                "event_type": f"type_{type_index}",
                "event_id": event_id,
            }
            first_property = 0 if IS_CONTROL else type_index * PROPERTIES_PER_TYPE
            for index in range(PROPERTIES_PER_TYPE):
                event[f"p{first_property + index}"] = [f"v{event_id % 50}", event_id % 100, event_id % 100 + 0.5][
                    index % 3
                ]
            output.write(json.dumps(event) + "\n")


def case():
    with Cluster(3, node_options=["--memory-limit", "1GB"]) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            write_events(cluster.directory / "events.ndjson")
            cluster.run_command("load", "ads", cluster.directory / "events.ndjson").check_returncode()
            disk_bytes = cluster.request("GET", "/v1/cluster")[1]["nodes"][0]["disk_bytes"]
            print(f"after the load: disk_bytes={disk_bytes}, peak memory={peak_bytes[0]} bytes")
            backup = cluster.run_command("backup", "ads", cluster.directory / "backup", timeout=300)
            print(f"after the backup: peak memory={peak_bytes[0]} bytes")
            exited_nodes = list_exited_nodes(cluster)
            check(
                not exited_nodes and backup.returncode == 0,
                f"nodes that exceeded {MAX_RESIDENT_BYTES} bytes: {exited_nodes}; backup exited with "
                f"{backup.returncode}: {backup.stderr.strip()[-200:]}",
            )
        finally:
            stop_event.set()


run_case(case)
