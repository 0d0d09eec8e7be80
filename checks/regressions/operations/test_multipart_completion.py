"""A transient failure of the last request of a multipart upload is repeated."""

import base64
import os

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import s3_server
from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server

ROW_COUNT = 1600
VALUE_BYTES = 45_000


class MultipartHandler(s3_server.RequestHandler):
    """Adds multipart uploads. The first write of a large object has the fault `server.store.fault`."""

    def handle_upload(self):
        store, (key, _, query) = self.server.store, self.path.removeprefix("/logs/").partition("?")
        if self.command == "PUT" and "uploadId" not in query and int(self.headers["Content-Length"]) < 64 << 20:
            return self.handle_request()
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if query.startswith("uploads"):
            store.parts = []
            return self.send_reply(200, b"<Result><UploadId>1</UploadId></Result>")
        if "partNumber" in query:
            store.parts.append(body)
            return self.send_reply(200, headers={"ETag": f'"{len(store.parts)}"'})
        is_multipart, fault, store.fault = self.command == "POST", store.fault, None
        if is_multipart and store.parts is None:
            return self.send_reply(404, b"<Error><Code>NoSuchUpload</Code></Error>")
        if fault == "internal_error":
            # S3 has sent the status 200 of CompleteMultipartUpload before it knows the outcome.
            return self.send_reply(200 if is_multipart else 500, b"<Error><Code>InternalError</Code></Error>")
        store.objects[key], store.parts = b"".join(store.parts) if is_multipart else body, None
        store.has_large_object = True
        if fault == "lost_reply":
            self.close_connection = True
            return None
        return self.send_reply(200, b'<Result><ETag>"1"</ETag></Result>' * is_multipart, {"ETag": '"1"'})

    do_PUT = do_POST = handle_upload


@pytest.mark.parametrize("has_trigger", [True, False])
def test_failed_completion_is_repeated(has_trigger):
    """Steps: export 72 MB to S3 twice. With the trigger, the request that completes the file fails once, with
    InternalError and then with a lost reply.
    """
    with S3Server() as server, Cluster(1) as cluster:
        server.server.RequestHandlerClass = MultipartHandler
        values = [base64.b64encode(os.urandom(VALUE_BYTES)).decode() for _ in range(ROW_COUNT)]
        columns = {"user_id": range(ROW_COUNT), "timestamp": ["2026-11-01"] * ROW_COUNT, "note": values}
        pq.write_table(pa.table({**columns, "event_type": ["click"] * ROW_COUNT}), cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
        errors = {}
        for fault in ["internal_error", "lost_reply"] if has_trigger else [None]:
            server.fault, server.parts, server.has_large_object = fault, None, False
            result = cluster.run_command("export", "ads", f"{BUCKET_URL}/{fault}")
            if result.returncode != 0:
                errors[fault] = result.stderr
            else:
                assert server.has_large_object
        if errors:
            pytest.fail(f"expected a retry, actual {errors}")
