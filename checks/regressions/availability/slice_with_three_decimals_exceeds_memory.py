"""One CSV slice of numbers with three decimal places takes a node far beyond its `--memory-limit`.

Steps: under `--memory-limit 1GiB`, stage one slice of 55 MiB: 600,000 rows without an `event_id`, with ten numbers such as
`12.345`.
Got: 200, and a peak of 1.3 GiB. With 900,000 rows it is 2 GiB.
Expected: a peak within the limit, or 413. Decoded bodies get "1/2 of `--memory-limit`" (docs/limits.md).
Cause: each such number has a second reading, which the budget of decoded bodies does not count. `add_slice`
(crates/server/src/http/loads.rs) then clones the batches with those readings, and encodes them as JSON.
Control: the numbers have four decimal places.
"""

import re
from pathlib import Path

from decimal_slice import stage_decimal_slice

from harness import IS_CONTROL, Cluster, check, run_case

MAX_PEAK_MIB = 1100


def case():
    with Cluster(1, node_options=["--memory-limit", "1GiB"]) as cluster:
        status, _reply = stage_decimal_slice(cluster, scale=4 if IS_CONTROL else 3)
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{cluster.pids[0]}/status").read_text())[1]) >> 10
        print(f"status {status}, peak {peak_mib} MiB")
        check(peak_mib <= MAX_PEAK_MIB, f"expected a peak of at most {MAX_PEAK_MIB} MiB, got {peak_mib}")


run_case(case)
