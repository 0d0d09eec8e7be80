"""A Parquet export panics, and the node aborts, once 65,536 consecutive rows of a table hold over 2 GiB of text.

Promises: no node exits by itself; a panic fails only the request; strings of up to 64 KiB.
Steps: one node with `--memory-limit 16GB`. Put a user table of 1.1 million rows whose column has one of four documents of
    40,000 bytes. Then `GET D/tables/crm/export`, which needs only the role `read`; `userseq backup` sends the same request.
    The script needs about 6 GB of memory.
Got: the node panics with "byte array offset overflow" and aborts.
Expected: a complete file, as with documents of 400 bytes (`--control`), or an error; the node stays up.
Cause: `write_table_rows` (crates/formats/src/write/rows.rs) copies the strings of a batch of 65,536 rows into one Arrow
    `StringArray`, whose offsets have 32 bits. It runs in `run_blocking` (crates/server/src/http/download.rs) without
    `catch_panic`. `encode_strings` (write/arrow.rs) builds the same type of array for the distinct strings of events.
"""

import time

import numpy
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

ROW_COUNT = 1_100_000
DOCUMENT_BYTES = 400 if IS_CONTROL else 40_000


def case():
    with Cluster(1, node_options=["--memory-limit", "16GB"]) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        path, user_ids = cluster.directory / "crm.parquet", numpy.arange(ROW_COUNT)
        documents = [letter * DOCUMENT_BYTES for letter in "abcd"]
        terms = pyarrow.DictionaryArray.from_arrays((user_ids % len(documents)).astype("int32"), documents)
        pyarrow.parquet.write_table(pyarrow.table({"user_id": user_ids, "terms": terms}), path)
        cluster.run_command("table", "put", "ads", "crm", path, "--key", "user_id").check_returncode()
        status, _ = cluster.request("GET", "/v1/datasets/ads/tables/crm/export", timeout=150)
        time.sleep(2)
        log_lines = [
            line for log_path in cluster.directory.rglob("*.log") for line in log_path.read_text().splitlines()
        ]
        panic_lines = [line for line in log_lines if "panicked" in line or "overflow" in line]
        print(f"export status: {status}")
        check(not has_exited(cluster.pids[0]), f"the node exited: {panic_lines}")


run_case(case)
