"""A node without contact to the catalog serves a report link after `unlink`.

Steps:
1. Create a report and its link on a secured cluster of three nodes.
2. Pause node 2, remove the link through node 0, pause nodes 0 and 1, and resume node 2 after it was declared down.
3. Fetch the link from node 2 for 20 s.
With --control, nodes 0 and 1 keep running, so node 2 reconnects.

Got: 200 with the report's rows for as long as node 2 is cut off.
Expected: 401 or 503. docs/reports.md states no exception for links.

Cause: `follow_link` (crates/server/src/http/reports.rs) checks the local catalog state, whatever its age.
"""

import http.client
import json
import signal
import ssl
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

REPORT_PATH = "/v1/datasets/ads/reports/weekly"


def run_offline_command(*arguments):
    return subprocess.run(
        [get_binary_path(), *map(str, arguments)], capture_output=True, text=True, check=True
    ).stdout.strip()


class SecuredCluster(Cluster):
    """A cluster with `--secret-file`."""

    def start(self):
        self.secret_path = self.directory / "cluster.secret"
        run_offline_command("secret", "create", self.secret_path)
        self.tls_context = ssl.create_default_context(
            cadata=run_offline_command("secret", "certificate", self.secret_path)
        )
        self.tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.start_options += ["--secret-file", str(self.secret_path)]
        super().start()

    def create_token(self, name, role, *options):
        return run_offline_command(
            "token", "create", "--secret-file", self.secret_path, "--name", name, "--role", role, *options
        )

    def send_with_token(self, token, method, path, body=None, index=0, timeout=30):
        """Return (status, body) like `send_request`."""
        connection = http.client.HTTPSConnection(
            "127.0.0.1", self.first_port + index, context=self.tls_context, timeout=timeout
        )
        try:
            connection.request(
                method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"} if token else {}
            )
            response = connection.getresponse()
            status, content = response.status, response.read()
        except OSError as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return status, json.loads(content)
        except ValueError:
            return status, content

    def send_checked(self, token, method, path, body=None, index=0):
        status, response = self.send_with_token(token, method, path, body, index)
        assert status == 200, (method, path, status, response)
        return response


def case():
    with SecuredCluster(3) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        cluster.send_checked(admin_token, "PUT", "/v1/datasets/ads", {"properties": {}})
        cluster.send_checked(admin_token, "PUT", REPORT_PATH, {"query": {"type": "count"}})
        link_path = cluster.send_checked(admin_token, "POST", f"{REPORT_PATH}/link")["path"]
        wait_until(lambda: cluster.send_with_token(None, "GET", link_path, index=2)[0] == 200, 30, "the link on node 2")
        cluster.signal_node(2, signal.SIGSTOP)
        # Requests that were sent to node 2 before it was declared down do not contain the removal.
        time.sleep(15)
        wait_until(
            lambda: cluster.send_with_token(admin_token, "DELETE", f"{REPORT_PATH}/link")[0] == 200, 60, "unlink"
        )
        if not IS_CONTROL:
            cluster.signal_node(0, signal.SIGSTOP)
            cluster.signal_node(1, signal.SIGSTOP)
        cluster.signal_node(2, signal.SIGCONT)
        time.sleep(20)
        status, response = cluster.send_with_token(None, "GET", link_path, index=2)
        assert status != 0, response
        check(status != 200, f"node 2 serves the link 20 s after unlink: {response!r}")


run_case(case)
