"""A running export of a table is cut off once the table has been replaced and the snapshot retention has passed.

Steps: put a table of about 80 MB, and start its export. Replace the table, and read the export at about 1 MB per second
for 30 seconds while events arrive. Then read the rest. With --control, the table is not replaced.

Got: the response ends prematurely.
Expected: all rows. docs/deletion.md says of "an export, backup or pin of an earlier snapshot": "A replaced or dropped table
is kept for it for at most 12 hours".

Cause: `drop_unused_tables` (crates/catalog/src/state/tables.rs) reads only the pins that the catalog records for the owner.
An export pins the storage dataset, and only in the memory of its replicas (`PinGuard::acquire` in crates/cluster/src/pins.rs).
"""

import http.client
import os
import time

from harness import HTTP_OPENER, IS_CONTROL, BugFound, Cluster, check, run_case

PATH, ROW_COUNT = "/v1/datasets/ads", 400_000


def put_table(cluster, row_count):
    rows = "".join(f"u{number},x{os.urandom(100).hex()}\n" for number in range(row_count))
    path = cluster.write_file("accounts.csv", "user_id,plan\n" + rows)
    result = cluster.run_command("table", "put", "ads", "accounts", path, "--key", "user_id")
    assert result.returncode == 0, result.stderr


def case():
    with Cluster(1, node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        put_table(cluster, ROW_COUNT)
        url, line_count = f"{cluster.urls[0]}{PATH}/tables/accounts/export?format=csv", 0
        with HTTP_OPENER.open(url, timeout=60) as response:
            if not IS_CONTROL:
                put_table(cluster, 1)
            deadline = time.monotonic() + 30
            try:
                while chunk := response.read(1 << 19):
                    line_count += chunk.count(b"\n")
                    if time.monotonic() < deadline:
                        body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
                        assert cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[0] == 200
                        time.sleep(0.5)
            except (http.client.IncompleteRead, ConnectionError) as error:
                raise BugFound(f"the export ended after {line_count} of {ROW_COUNT} rows: {error!r}") from None
        check(line_count == ROW_COUNT + 1, f"expected {ROW_COUNT + 1} lines, got {line_count}")


run_case(case)
