"""One CSV slice of numbers with three decimal places takes a node far beyond its `--memory-limit`.

Steps: under `--memory-limit 1GiB`, stage one slice of 55 MiB: 600,000 rows without an `event_id`, with ten numbers such as
`12.345`.
Got: 200, and a peak of 1.3 GiB. With 900,000 rows it is 2 GiB.
Expected: a peak within the limit, or 413. Decoded bodies get "1/2 of `--memory-limit`" (docs/limits.md).
Cause: each such number has a second reading, which the budget of decoded bodies does not count. `add_slice`
(crates/server/src/http/loads.rs) then clones the batches with those readings, and encodes them as JSON.
Control: the numbers have four decimal places.
"""

import random
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 600_000
COLUMN_COUNT = 10
PLACE_COUNT = 4 if IS_CONTROL else 3
MAX_PEAK_MIB = 1100
LOADS_PATH = "/v1/datasets/ads/loads"


def case():
    header = "user_id,timestamp,event_type," + ",".join(f"value_{index}" for index in range(COLUMN_COUNT))
    first_lines = f"{header}\n0,1793520000,view{',0.5' * COLUMN_COUNT}\n"
    values, generator = [f"{index / 1000:.{PLACE_COUNT}f}" for index in range(1000, 200_000)], random.Random(1)
    body = first_lines + "".join(
        f"{index},{1793520000 + index},view,{','.join(generator.choices(values, k=COLUMN_COUNT))}\n"
        for index in range(ROW_COUNT)
    )
    with Cluster(1, node_options=["--memory-limit", "1GiB"]) as cluster:
        cluster.run_command("load", "ads", cluster.write_file("first.csv", first_lines), check=True)
        path = f"{LOADS_PATH}/{cluster.request('POST', LOADS_PATH)[1]['load_id']}/parts/0/attempts/1/slices/0"
        status, reply = cluster.request("PUT", path, body, {"Content-Type": "text/csv"}, timeout=120)
        assert status in (200, 413), reply
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{cluster.pids[0]}/status").read_text())[1]) >> 10
        print(f"status {status}, peak {peak_mib} MiB")
        check(peak_mib <= MAX_PEAK_MIB, f"expected a peak of at most {MAX_PEAK_MIB} MiB, got {peak_mib}")


run_case(case)
