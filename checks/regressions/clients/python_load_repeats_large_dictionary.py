"""`load` of a frame with a categorical column of over 32 MiB of categories sends all categories with every 256 rows.

Steps: a frame of 500,000 rows and 67 MB has a dictionary-encoded (pandas `category`) column of distinct URLs. `client.load` sends it
through a proxy that counts the bytes, and closes the connections at 20 times the size of the frame.
Got: 2,048 slices of 45 MB each, 92 GB in all; the load has sent under 2% of its rows when the proxy stops it. With over 128 MiB of
categories every slice gets 413.
Expected: about the size of the frame. docs/python.md: "One atomic bulk load of any size."
Cause: python/src/userseq/_frames.py:81 halves a table until it has 256 rows, and a slice of a dictionary array keeps the whole dictionary.
Control: the column is a plain string column.
Needs: the Python package `userseq`, and tcp_proxy.py.
"""

import pyarrow as pa
import userseq
from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT, MAX_AMPLIFICATION = 500_000, 20


class CountingProxy(TcpProxy):
    byte_count = max_byte_count = 0

    def forward_request(self, chunk, node):
        self.byte_count += len(chunk)
        if self.byte_count > self.max_byte_count:
            raise ConnectionResetError
        node.sendall(chunk)


def case():
    urls = pa.array(
        [
            f"https://shop.example/catalog/products/{index:09}?utm_source=newsletter&utm_medium=email"
            for index in range(ROW_COUNT)
        ]
    )
    frame = pa.table(
        {
            "user_id": pa.array(range(ROW_COUNT)),
            "timestamp": ["2026-11-01T10:00:00Z"] * ROW_COUNT,
            "event_type": ["view"] * ROW_COUNT,
            "url": urls if IS_CONTROL else urls.dictionary_encode(),
        }
    )
    with (
        Cluster() as cluster,
        CountingProxy(cluster.urls[0]) as proxy,
        userseq.Client([proxy.url], retry_timeout=1) as client,
    ):
        proxy.max_byte_count = MAX_AMPLIFICATION * frame.nbytes
        try:
            assert client.load("ads", frame).event_count == ROW_COUNT
        except userseq.UnavailableError as error:
            assert proxy.byte_count > proxy.max_byte_count, error
            check(
                False,
                f"the load of {frame.nbytes} bytes was unfinished after sending {proxy.byte_count} bytes: {error}",
            )


run_case(case)
