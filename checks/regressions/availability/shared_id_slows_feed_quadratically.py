"""A feed without event ids takes quadratic time if a shared id has many events in one minute, and a property is a date.

Steps: send 300 batches of 1,000 new events of one minute, to which their timestamps are truncated. A third have the all-zero
advertising id. Each has the property `day`. Compare the shortest times of the first and the last 20 batches.
Got: the last take many times as long. With dad39a8 they take the same time.
Expected: a constant time. A bot or a shared device can have ten million events, at the full live rate.
Cause: any text that may be a time has a second reading (crates/formats/src/respellings.rs, `add_text`), so each batch fetches, decodes and
hashes every stored event of that user and timestamp (`check_reload` in crates/formats/src/reload.rs).
Control: `day` is no date.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

BATCH_COUNT = 300
SAMPLE_COUNT = 20
MAX_RATIO = 4
SHARED_ID = "00000000-0000-0000-0000-000000000000"
DAY = "sunday" if IS_CONTROL else "2026-11-01"


def measure_batch_seconds(cluster, batch_index):
    body = "user_id,timestamp,event_type,day,url\n" + "".join(
        f"{index if index % 3 else SHARED_ID},2026-11-01 08:00,impression,{DAY},/page/{index}\n"
        for index in range(batch_index * 1000, (batch_index + 1) * 1000)
    )
    start_time = time.monotonic()
    reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert reply[0] in (200, 429), reply
    return time.monotonic() - start_time


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"day": "string", "url": "string"}})[0] == 200
        seconds = [measure_batch_seconds(cluster, index) for index in range(BATCH_COUNT)]
        first_seconds, last_seconds = map(min, [seconds[:SAMPLE_COUNT], seconds[-SAMPLE_COUNT:]])
        description = f"a batch takes {first_seconds:.3f} s at first, and {last_seconds:.3f} s at the end"
        check(last_seconds < MAX_RATIO * first_seconds, description)


run_case(case)
