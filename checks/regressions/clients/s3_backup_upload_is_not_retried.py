"""A backup does not repeat an upload that S3 leaves unanswered, unless the file is under 1 MB.

Steps: a backup has one part of about 2 MB (the default is tens of megabytes). S3 reads the first PUT of that part and never answers.
Every later request would succeed.
Got: `backup` waits 20 s plus 10 s for each megabyte, and then exits with 1 without a second PUT.
Expected: "A request that S3 throttles, fails with a 5xx or leaves unanswered for 20 seconds is repeated until --retry-timeout, in
backups too" (docs/sources.md).
Cause: object_store counts `retry_timeout` (30 s, crates/s3/src/lib.rs:77) from the start of the first attempt, not from its failure,
and the timeout of an upload (crates/s3/src/transport.rs:73) exceeds it. Likewise no upload that took over 30 s is repeated after a 503.
Control: S3 answers the first PUT with 503.
Needs: s3_server.py.
"""

import random
import threading
import time

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with S3Server() as server, Cluster() as cluster:
        rows = "".join(f"{random.randbytes(32).hex()},2026-11-01T10:00:00Z,click\n" for _ in range(60_000))
        assert (
            cluster.run_command(
                "load", "ads", cluster.write_file("events.csv", f"user_id,timestamp,event_type\n{rows}")
            ).returncode
            == 0
        )
        upload_sizes, end_event = [], threading.Event()

        def fail_first_upload(handler):
            if handler.command != "PUT" or not handler.key.endswith(".parquet"):
                return False
            upload_sizes.append(int(handler.headers["Content-Length"]))
            if len(upload_sizes) > 1:
                return False
            if IS_CONTROL:
                handler.send_reply(503, b"<Error><Code>SlowDown</Code></Error>")
            else:
                end_event.wait(150)
            return True

        server.intercept_request, start_time = fail_first_upload, time.monotonic()
        outcome = cluster.run_command("backup", "ads", f"{BUCKET_URL}/backup", timeout=150)
        end_event.set()
        check(
            outcome.returncode == 0,
            f"backup failed after {time.monotonic() - start_time:.0f} s and the uploads {upload_sizes}: {outcome.stderr.strip()}",
        )


run_case(case)
