"""The memory of `ingest` grows with each distinct row of a stream that has no event ids.

Steps: two streams of distinct rows are piped to `ingest`, the second eight times as long as the first.
Got: the peak memory of the second is over 100 MB higher.
Expected: about the same peak.
Cause: `OccurrenceCounter` (crates/model/src/occurrence.rs) keeps a fingerprint of each row, to number a later identical one.
Control: the rows have an `event_id`.
"""

import os
import subprocess

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

ROW_COUNTS = (500_000, 4_000_000)
MAX_GROWTH_BYTES = 100 << 20


def measure_peak_bytes(cluster: Cluster, row_count: int) -> int:
    argv = [get_binary_path(), "ingest", "ads", "--url", cluster.urls[0]]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as process:
        process.stdin.write("user_id,timestamp,event_type,event_id\n")
        event_id = "1" if IS_CONTROL else ""
        process.stdin.writelines(
            f"{index % 1000},{1_700_000_000 + index},click,{event_id}\n" for index in range(row_count)
        )
        process.stdin.close()
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, status
    return usage.ru_maxrss << 10


def case() -> None:
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        peaks = [measure_peak_bytes(cluster, row_count) for row_count in ROW_COUNTS]
        check(peaks[1] - peaks[0] < MAX_GROWTH_BYTES, f"the peaks for {ROW_COUNTS} rows are {peaks} bytes")


run_case(case)
