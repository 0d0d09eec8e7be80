"""A delayed copy of the Python client's change of the parse settings does not undo a later change."""

import socket
import sys

import pytest

from support.harness import REPOSITORY_DIRECTORY
from support.tcp_proxy import TcpProxy

sys.path.insert(0, str(REPOSITORY_DIRECTORY / "python/src"))
userseq = pytest.importorskip("userseq")


class RecordingProxy(TcpProxy):
    request_bytes = b""

    def forward_request(self, chunk, node):
        self.request_bytes += chunk
        node.sendall(chunk)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_delayed_copy_of_request_changes_nothing(cluster, has_trigger):
    """Steps: change a setting, revert it, and deliver the bytes of the first request again. With the trigger that is
    `update_parse_settings`, and otherwise `declare_identity`.
    """
    cluster.run_checked_command("dataset", "put", "ads")

    def change_setting(client, is_first):
        if has_trigger:
            client.update_parse_settings("ads", {"date_order": "dmy" if is_first else "mdy"})
        else:
            client.declare_identity("ads", append=is_first)

    with RecordingProxy(cluster.urls[0]) as proxy:
        change_setting(userseq.Client(proxy.url), is_first=True)
    change_setting(userseq.Client(cluster.urls[0]), is_first=False)
    expected_dataset = cluster.request("GET", "/v1/datasets/ads")[1]
    with socket.create_connection(("127.0.0.1", proxy.node_port)) as connection:
        connection.sendall(proxy.request_bytes)
        assert connection.recv(65536).startswith(b"HTTP/1.1 200")
    actual_dataset = cluster.request("GET", "/v1/datasets/ads")[1]
    if actual_dataset != expected_dataset:
        pytest.fail(f"expected {expected_dataset}, actual {actual_dataset}")
