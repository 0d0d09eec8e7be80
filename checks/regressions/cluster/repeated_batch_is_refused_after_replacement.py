"""The repeat of a committed batch is refused as invalid once a replacement has respelled one of its rows.

Steps: commit a keyed batch of two rows without ids, one with the property value `2025-01-01 09:00:00`. Replace that row's day
with a file that spells it `2025-01-01T09:00:00Z`, as docs/loading.md advises for a nightly file. Repeat the batch with its
key, as a client does after a lost reply. With --control, the file has the spelling of the batch.

Got: an error that is not retried, so the client concludes that the batch is not stored. Its other row is.
Expected: 200 with the first `sequence` (docs/http-api.md, Live batches).

Cause: `commit_batch` (crates/server/src/http/events.rs:116) runs `check_readings` before the key is looked up. After a refusal,
`find_first_reply` looks only for body hashes, which line 107 records only if the body has a provisional column.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
PREFIX = "user_id,timestamp,event_type,sent_at\nana,2025-01-01T10:00:00Z,click,"


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"sent_at": "string"}})[0] == 200
        body = f"{PREFIX}2025-01-01 09:00:00\nben,2025-01-02T10:00:00Z,click,2025-01-02 09:00:00\n"
        request = ("POST", f"{PATH}/events", body, {"Content-Type": "text/csv", "Idempotency-Key": "batch-1"})
        first_reply = cluster.request(*request)
        assert first_reply[0] == 200, first_reply
        spelling = "2025-01-01 09:00:00" if IS_CONTROL else "2025-01-01T09:00:00Z"
        path = cluster.write_file("nightly.csv", f"{PREFIX}{spelling}\n")
        load = cluster.run_command(
            "load", "ads", path, "--replace-from", "2025-01-01", "--replace-to", "2025-01-02", "--yes"
        )
        assert load.returncode == 0, load.stderr
        reply = cluster.request(*request)
        check(reply == first_reply, f"the repeat got {reply}; expected {first_reply}")


run_case(case)
