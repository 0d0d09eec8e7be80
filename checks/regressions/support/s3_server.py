"""An in-memory S3 server on loopback for the reproduction scripts. Standard library only.

It serves ListObjectsV2, HeadObject, GetObject with Range and If-Match, PutObject with If-None-Match and DeleteObject
for one bucket, and does not verify signatures.
"""

import functools
import hashlib
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from support.harness import find_free_ports

BUCKET_URL = "s3://logs"


@functools.cache
def compute_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def send_reply(self, status, body=b"", headers=None):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.write_body(body)

    def write_body(self, body):
        self.wfile.write(body)

    def handle_request(self):
        url, store = urlsplit(self.path), self.server.store
        self.key, self.parameters = (
            unquote(url.path).removeprefix("/logs").removeprefix("/"),
            dict(parse_qsl(url.query)),
        )
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if store.intercept_request(self):
            return
        if "list-type" in self.parameters:
            return self.send_listing(store)
        if self.command == "PUT":
            if self.headers.get("If-None-Match") != "*":
                store.objects[self.key] = body
            elif store.objects.setdefault(self.key, body) is not body:
                return self.send_reply(412, b"<Error><Code>PreconditionFailed</Code></Error>")
            return self.send_reply(200, headers={"ETag": compute_etag(body)})
        if self.command == "DELETE":
            store.objects.pop(self.key, None)
            return self.send_reply(204)
        if (content := store.objects.get(self.key)) is None:
            return self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        headers = {"ETag": compute_etag(content), "Last-Modified": "Sun, 01 Nov 2026 00:00:00 GMT"}
        if self.headers.get("If-Match", headers["ETag"]) != headers["ETag"]:
            return self.send_reply(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        if "Range" not in self.headers:
            return self.send_reply(200, content, headers)
        first_byte, last_byte = self.headers["Range"].removeprefix("bytes=").split("-")
        first_byte, last_byte = int(first_byte), min(int(last_byte or len(content)), len(content) - 1)
        headers["Content-Range"] = f"bytes {first_byte}-{last_byte}/{len(content)}"
        self.send_reply(206, content[first_byte : last_byte + 1], headers)

    def send_listing(self, store):
        prefix, delimiter = self.parameters.get("prefix", ""), self.parameters.get("delimiter")
        keys = [
            key
            for key in sorted(store.objects)
            if key.startswith(prefix) and not (delimiter and delimiter in key[len(prefix) :])
        ]
        start = int(self.parameters.get("continuation-token", 0))
        end = start + store.page_size
        entries = "".join(
            f"<Contents><Key>{escape(key)}</Key><LastModified>2026-11-01T00:00:00.000Z</LastModified>"
            f"<ETag>{escape(compute_etag(store.objects[key]))}</ETag><Size>{len(store.objects[key])}</Size>"
            "</Contents>"
            for key in keys[start:end]
        )
        token = f"<NextContinuationToken>{end}</NextContinuationToken>" if end < len(keys) else ""
        self.send_reply(
            200,
            f"<ListBucketResult><IsTruncated>{str(bool(token)).lower()}</IsTruncated>{token}{entries}"
            "</ListBucketResult>".encode(),
        )

    do_GET = do_HEAD = do_PUT = do_DELETE = handle_request


class S3Server:
    """Context manager. It sets dummy credentials and its own endpoint in the environment, so enter it before `Cluster`.

    `intercept_request(handler)` runs before each request, and returns True if it has handled the request.
    """

    def __init__(self, page_size=1000):
        self.objects, self.page_size, self.intercept_request = {}, page_size, lambda _: False

    def __enter__(self):
        port = find_free_ports(1)
        ThreadingHTTPServer.request_queue_size = 256
        self.server = ThreadingHTTPServer(("127.0.0.1", port), RequestHandler)
        self.server.store, self.server.handle_error = self, lambda *_: None
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_REGION="us-east-1",
            AWS_ENDPOINT=f"http://127.0.0.1:{port}",
            AWS_ALLOW_HTTP="true",
            NO_PROXY="127.0.0.1",
        )
        return self

    def __exit__(self, *_):
        self.server.shutdown()
        self.server.server_close()
