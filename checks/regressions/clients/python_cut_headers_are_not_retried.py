"""If a connection closes within the headers of a response, the Python client raises `JSONDecodeError` and does not fail over.

Steps: the connection to the first of three URLs closes after the status line of the response to `ingest`.
Got: `json.JSONDecodeError`, which is no `UserseqError`, although the batch is committed. `read_events` raises `ArrowInvalid`, and a
producer reports its batch as failed.
Expected: the next node is tried, as for any other connection failure (docs/python.md, Connections and errors).
Cause: http.client takes the end of the stream as the end of the headers, so python/src/userseq/_transport.py:71 returns status 200
with an empty body, and line 43 parses it outside the retry loop.
Control: the connection closes within the body.
Needs: the Python package `userseq`, and tcp_proxy.py.
"""

import pyarrow as pa
import userseq
from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, run_case


class CuttingProxy(TcpProxy):
    def forward_response(self, chunk, client):
        client.sendall(chunk[:-1] if IS_CONTROL else chunk[: chunk.index(b"\n") + 1])
        raise ConnectionResetError


def case():
    frame = pa.table({"user_id": ["ana"], "timestamp": ["2026-11-01T10:00:00Z"], "event_type": ["click"]})
    with (
        Cluster() as cluster,
        CuttingProxy(cluster.urls[0]) as proxy,
        userseq.Client([proxy.url, *cluster.urls[1:]]) as client,
    ):
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        try:
            client.ingest("ads", frame)
        except (ValueError, userseq.UserseqError) as error:
            check(False, f"ingest raised {error!r}")


run_case(case)
