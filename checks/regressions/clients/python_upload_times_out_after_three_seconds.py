"""The Python client cannot send a request body that takes over 3 s, however steadily it progresses.

Steps: the link to a healthy node carries 4 MB/s (32 Mbit/s), such as a VPN.
`client.load` sends a frame of 30 MB, which is one slice.
Got: every attempt ends after 3 s with "Connection aborted., TimeoutError('timed out')", and `load` raises `UnavailableError`.
`client.ingest` and `put_table` share the code. `userseq load` succeeds over the same link.
Expected: the load commits. docs/python.md: "One atomic bulk load of any size", and a node gets `request_timeout` (30 s).
Cause: python/src/userseq/_transport.py:62. urllib3 keeps the connect timeout (3 s) on the socket while it sends the request,
and the timeout of `socket.sendall` covers the whole call. A cluster with TLS fails alike.
Control: the link is not limited.
Needs: the Python package `userseq`, and tcp_proxy.py.
"""

import random
import time

import pyarrow as pa
import userseq
from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, run_case

LINK_BYTES_PER_SECOND, ROW_COUNT = 4_000_000, 300_000


class ThrottlingProxy(TcpProxy):
    def forward_request(self, chunk, node):
        time.sleep(0 if IS_CONTROL else len(chunk) / LINK_BYTES_PER_SECOND)
        node.sendall(chunk)


def case():
    frame = pa.table(
        {
            "user_id": pa.array(range(ROW_COUNT)),
            "timestamp": ["2026-11-01T10:00:00Z"] * ROW_COUNT,
            "event_type": ["click"] * ROW_COUNT,
            "page": [random.randbytes(28).hex() for _ in range(ROW_COUNT)],
        }
    )
    with Cluster() as cluster, ThrottlingProxy(cluster.urls[0]) as proxy, userseq.Client([proxy.url]) as client:
        try:
            commit = client.load("ads", frame)
        except userseq.UnavailableError as error:
            check(False, f"a load of {frame.nbytes} bytes at {LINK_BYTES_PER_SECOND} bytes per second failed: {error}")
        assert commit.event_count == ROW_COUNT


run_case(case)
