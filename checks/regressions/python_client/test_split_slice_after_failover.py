"""A slice that one node has staged may be refused by the next, which has less memory. The load must still succeed."""

import numpy as np
import pyarrow as pa
import pytest
from userseq import Client

from support.manual_cluster import ManualCluster
from support.tcp_proxy import TcpProxy

ROW_COUNT = 500_000


class ReplyDroppingProxy(TcpProxy):
    """Closes the connection in place of the reply to a slice with all rows."""

    dropped_count = 0

    def forward_response(self, chunk, client):
        if b'{"event_count":%d}' % ROW_COUNT in chunk:
            self.dropped_count += 1
            raise ConnectionResetError
        client.sendall(chunk)


@pytest.mark.extended
@pytest.mark.parametrize("memory_limit", ["512MB", "4GB"])
def test_load_survives_lost_reply(memory_limit):
    """The trigger is a `--memory-limit` of 512 MB on the node that gets the retry."""
    indexes = np.arange(ROW_COUNT)
    user_ids = pa.DictionaryArray.from_arrays(indexes.astype("int32") % 2, ["a" * 400, "b" * 400])
    frame = pa.table({"user_id": user_ids, "timestamp": indexes + 1_790_000_000, "event_type": ["view"] * ROW_COUNT})
    with ManualCluster(3) as cluster:
        for index, limit in enumerate(["4GB", memory_limit, "4GB"]):
            cluster.node_options = ["--memory-limit", limit]
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        with ReplyDroppingProxy(cluster.urls[0]) as proxy, Client([proxy.url, cluster.urls[1]]) as client:
            assert client.load("ads", frame, decimal_separator="point").inserted_count == ROW_COUNT
            assert proxy.dropped_count == 1
            assert client.load("ads", frame).inserted_count == 0
