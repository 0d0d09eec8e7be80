"""The output of `purge-status --wait`."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from support.harness import find_free_ports, get_binary_path

COMPLETE_STATUS = {"is_complete": True, "pending_nodes": []}
PENDING_STATUS = {"is_complete": False, "pending_nodes": [{"address": "a1:7700", "reason": "files are being deleted"}]}


def test_waiting_for_a_purge_ends_with_a_complete_status():
    """A complete purge is briefly pending again while a node deletes a table that was replaced after the erasure."""
    statuses = [PENDING_STATUS, COMPLETE_STATUS, PENDING_STATUS]

    class RequestHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(statuses.pop(0) if statuses else COMPLETE_STATUS).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", find_free_ports(1)), RequestHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        arguments = ["purge-status", "1", "--wait", "--url", f"http://127.0.0.1:{server.server_port}"]
        result = subprocess.run([get_binary_path(), *arguments], capture_output=True, text=True, check=True)
        server.shutdown()
    assert json.loads(result.stdout) == COMPLETE_STATUS
