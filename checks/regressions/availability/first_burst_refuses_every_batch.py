"""After a first burst of several times the capacity, the cluster refuses every live batch for seconds.

Steps: three nodes share one core. For 30 s, 120 senders post batches of 20,000 events. `--control` has one sender, with a batch a
second.

Got: in rare runs, every batch gets 429 for about five seconds. In most, the longest such interval is 1 to 3 s.

Expected: overload refuses only the excess, so some batch of any three seconds is accepted.

Likely cause: the limits in crates/cluster/src/log/admission follow the recent rates, and admit everything until they have measured one.
"""

import contextlib
import itertools
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

NODE_COUNT, BATCH_EVENT_COUNT, FEED_SECONDS, MAX_REFUSAL_SECONDS = 3, 20_000, 30, 3
SENDER_COUNT = 1 if IS_CONTROL else 120
# Each batch replaces `#` by its own number.
BATCH_TEMPLATE = b"user_id,timestamp,event_type,event_id\n" + b"".join(
    b"%d,2026-06-01T00:00:00Z,click,#%05d\n" % (index * 7919, index) for index in range(BATCH_EVENT_COUNT)
)


def case() -> None:
    with Cluster(NODE_COUNT, ["--memory-limit", "1GB"], thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        for pid in 2 * list(cluster.pids.values()):
            for path in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), [max(os.sched_getaffinity(0))])
        batch_numbers, deadline = itertools.count(1), time.monotonic() + FEED_SECONDS
        outcomes: list[tuple[float, int]] = []

        def send_batches(sender_index: int) -> None:
            while (send_time := time.monotonic()) < deadline:
                body, headers = BATCH_TEMPLATE.replace(b"#", b"%d" % next(batch_numbers)), {"Content-Type": "text/csv"}
                status, _ = cluster.request("POST", "/v1/datasets/ads/events", body, headers, sender_index % NODE_COUNT)
                assert status != 400
                outcomes.append((send_time, status))
                time.sleep(1 if IS_CONTROL or status != 200 else 0)

        with ThreadPoolExecutor(SENDER_COUNT) as executor:
            list(executor.map(send_batches, range(SENDER_COUNT)))
        groups = itertools.groupby(sorted(outcomes), key=lambda outcome: outcome[1] == 200)
        refusals = [list(group) for is_accepted, group in groups if not is_accepted]
        refusal_seconds = max((group[-1][0] - group[0][0] for group in refusals), default=0)
        status_counts = dict(Counter(status for _, status in outcomes))
        summary = f"batches by status: {status_counts}; none was accepted for {refusal_seconds:.1f} s"
        print(summary)
        check(refusal_seconds <= MAX_REFUSAL_SECONDS, summary)


run_case(case)
