"""A TCP proxy on loopback between a client and one node, for the reproduction scripts. Standard library only."""

import socket
import threading
from urllib.parse import urlsplit

from support.harness import find_free_ports

CHUNK_BYTES = 64 << 10


class TcpProxy:
    """Context manager. A subclass overrides `forward_request` or `forward_response` to delay or drop bytes."""

    def __init__(self, node_url):
        self.node_port, self.scheme = urlsplit(node_url).port, urlsplit(node_url).scheme

    def __enter__(self):
        port = find_free_ports(1)
        self.listener, self.url = socket.create_server(("127.0.0.1", port)), f"{self.scheme}://127.0.0.1:{port}"
        threading.Thread(target=self.accept_connections, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def forward_request(self, chunk, node):
        node.sendall(chunk)

    def forward_response(self, chunk, client):
        client.sendall(chunk)

    def accept_connections(self):
        try:
            while True:
                threading.Thread(target=self.serve_connection, args=[self.listener.accept()[0]], daemon=True).start()
        except OSError:
            pass

    def serve_connection(self, client):
        with client, socket.socket() as node:
            if node.connect_ex(("127.0.0.1", self.node_port)) == 0:
                for connection in (client, node):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                thread = threading.Thread(target=copy_stream, args=[node, client, self.forward_response], daemon=True)
                thread.start()
                copy_stream(client, node, self.forward_request)
                thread.join()


def copy_stream(source, destination, forward_chunk):
    try:
        while chunk := source.recv(CHUNK_BYTES):
            forward_chunk(chunk, destination)
    except OSError:
        pass
    try:
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
