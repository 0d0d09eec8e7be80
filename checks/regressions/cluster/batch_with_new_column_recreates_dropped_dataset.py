"""A live batch with `?add_columns=true` creates a dataset again that an admin drops while the batch is being parsed.

Steps: create a dataset with a time to live and an event order. Send a keyed CSV batch of a million rows with one new column,
and drop the dataset after a delay, which grows from round to round. Nothing creates the dataset afterwards. `--control` declares
the column first.

Got: both requests return 200, and the dataset exists with the batch's events, but without its time to live and event order.

Expected: the dataset is `not_found` afterwards, in either order of the two requests. docs/deletion.md: a dropped dataset is
`not_found`. docs/http-api.md: only `PUT` and the begin of a load create one.

Cause: the column was added by a command that had only the name of the dataset, and created it if it was missing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    timestamp = int(time.time())
    body = "user_id,timestamp,event_type,page\n" + "".join(f"u{n},{timestamp},click,p{n}\n" for n in range(1_000_000))
    with Cluster(1) as cluster, ThreadPoolExecutor() as executor:
        for round_index in range(12):
            path, delay = f"/v1/datasets/ads{round_index}", 0.05 * 1.5**round_index
            definition = {"event_order": ["view", "click"], "properties": {"page": "string"} if IS_CONTROL else {}}
            assert cluster.request("PUT", path, definition)[0] == 200
            assert cluster.request("PUT", f"{path}/time-to-live", {"time_to_live": "30d"})[0] == 200
            headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{round_index}"}
            batch = executor.submit(cluster.request, "POST", f"{path}/events?add_columns=true", body, headers)
            time.sleep(delay)
            drop_reply = cluster.request("DELETE", path)
            assert drop_reply[0] == 200, drop_reply
            batch_reply = batch.result()
            status, dataset = cluster.request("GET", path)
            check(status == 404, f"drop: {drop_reply}, batch: {batch_reply}, the dataset afterwards: {dataset}")


run_case(case)
