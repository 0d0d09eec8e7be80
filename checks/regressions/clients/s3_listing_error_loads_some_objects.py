"""An S3 load commits only some objects if a later page of the listing is an error document with status 200.

Steps: a location has five objects of one event, and the server lists two per page. The first request for the second page gets status 200
and `<Error><Code>InternalError</Code></Error>`. S3's reference for ListObjectsV2 warns that a 200 response can contain invalid XML.
Got: exit 0 and no warning, with 2 events. With `--replace-from`, the range would lose the events of the other objects.
Expected: 5 events, or a failure that commits nothing (docs/sources.md: the commit is atomic, like that of `load`).
Cause: the S3 library reads any XML root as a last page without objects, and `escape_listing` (crates/s3/src/transport.rs), which has the
body of each page, does not check for `ListBucketResult`.
Control: the same error has status 500.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

OBJECT_COUNT = 5


def case():
    with S3Server(page_size=2) as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for index in range(OBJECT_COUNT):
            server.objects[f"ads/{index}.csv"] = f"user_id,timestamp,event_type\nu{index},2026-11-01,click\n".encode()

        def fail_second_page(handler):
            if "continuation-token" in handler.parameters:
                server.intercept_request = lambda _: False
                handler.send_reply(500 if IS_CONTROL else 200, b"<Error><Code>InternalError</Code></Error>")
                return True

        server.intercept_request = fail_second_page
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        if result.returncode != 0:
            assert not IS_CONTROL, result.stderr
            return
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == OBJECT_COUNT, f"exit 0 with {event_count} events, expected {OBJECT_COUNT}")


run_case(case)
