"""A late copy of a request undoes no later write, also if it changes a view."""

import threading

import pytest
import userseq

from support.tcp_proxy import TcpProxy


class DelayingProxy(TcpProxy):
    """Holds requests until `release` is set, and keeps the connection of a write open until the node has answered."""

    def __init__(self, node_url):
        super().__init__(node_url)
        self.release, self.write_response = threading.Event(), threading.Event()

    def forward_request(self, chunk, node):
        self.release.wait()
        if b"/v1/health" not in chunk:
            node.sendall(chunk)
            if chunk.endswith(b"}"):
                self.write_response.wait(30)

    def forward_response(self, chunk, client):
        self.write_response.set()


def save_view(client, limit):
    client.sql(f"CREATE OR REPLACE VIEW latest AS SELECT {limit} AS row_limit")


def read_view(client):
    row_limit = client.sql("SELECT row_limit FROM latest")[0][0].as_py()
    client.sql("DROP VIEW latest")
    return row_limit


def save_report(client, limit):
    client.save_report("ads", "latest", userseq.Count(limit=limit))


def read_report(client):
    return client.list_reports("ads")[0].query["limit"]


@pytest.mark.parametrize(("save_item", "read_item"), [(save_view, read_view), (save_report, read_report)])
def test_late_copy_keeps_later_definition(cluster, save_item, read_item):
    """The trigger is a view in place of a report. The client fails over from the proxy, which delivers its copy last."""
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    with DelayingProxy(cluster.urls[0]) as proxy, userseq.Client([proxy.url, cluster.urls[0]]) as client:
        save_item(client, 1)
        save_item(client, 2)
        proxy.release.set()
        assert proxy.write_response.wait(30)
        if (version := read_item(client)) != 2:
            pytest.fail(f"definition after the late copy: expected version 2, actual {version}")
