"""A load that adds a column cannot commit while live batches keep adding other columns.

Steps: load 3 million rows with `--add-columns` and the new column `price`. Meanwhile, a live batch adds another column every
0.25 s, for at most 45 s. With --control, the batches add no column.

Got: the load does not commit until the feed stops adding columns.
Expected: it commits within seconds, as in f95b12a. No write conflicts with its column.

Cause: each added property moves the index of the load's new one. Every replica then discarded its prepared runs and sorted the
whole load again. So the commit needed an interval without a new column that is as long as the preparation.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
ROW_COUNT, FEED_SECONDS, BATCH_INTERVAL_SECONDS = 3_000_000, 45, 0.25


def case():
    with Cluster(1, thread_count=1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        rows = "".join(f"u{index},{1790000000 + index},click,{index}\n" for index in range(ROW_COUNT))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,price\n" + rows)
        loader = cluster.spawn_process(
            [cluster.binary_path, "load", "ads", path, "--add-columns", "--url", cluster.urls[0]]
        )
        start_time, batch_count = time.monotonic(), 0
        while loader.poll() is None:
            check(time.monotonic() < start_time + FEED_SECONDS, f"the load has not committed in {FEED_SECONDS} s")
            batch_count += 1
            column = "flag" if IS_CONTROL else f"flag_{batch_count}"
            body = f"user_id,timestamp,event_type,{column}\nana,{1790000000 + batch_count},view,1\n"
            reply = cluster.request("POST", f"{PATH}/events?add_columns=true", body, {"Content-Type": "text/csv"})
            assert reply[0] == 200, reply
            time.sleep(BATCH_INTERVAL_SECONDS)
        assert loader.returncode == 0
        print(f"the load took {time.monotonic() - start_time:.1f} s")


run_case(case)
