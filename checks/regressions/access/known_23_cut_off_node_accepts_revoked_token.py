"""A node without contact to the catalog accepts a revoked token.

Steps:
1. On a secured cluster of three nodes, pause node 2 and revoke the token `leaked` through node 0.
2. Pause nodes 0 and 1, resume node 2, and after 20 s send it a query with that token.
With --control, nodes 0 and 1 keep running, so node 2 reconnects.

Got: 200.
Expected: 401 or 503.

Cause: `authenticate_client` (crates/server/src/http/access.rs) checks the local catalog state, whatever its age.
"""

import http.client
import json
import signal
import ssl
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until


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
        admin_token, leaked_token = cluster.create_token("operator", "admin"), cluster.create_token("leaked", "read")
        cluster.send_checked(admin_token, "PUT", "/v1/datasets/ads", {"properties": {}})

        def send_query():
            return cluster.send_with_token(leaked_token, "POST", "/v1/datasets/ads/query", {"type": "count"}, index=2)

        def revoke_token():
            return cluster.send_with_token(admin_token, "POST", "/v1/cluster/revocations", {"name": "leaked"})[0] == 200

        wait_until(lambda: send_query()[0] == 200, 30, "a query on node 2")
        cluster.signal_node(2, signal.SIGSTOP)
        # Requests that were sent to node 2 before it was declared down do not contain the revocation.
        time.sleep(15)
        wait_until(revoke_token, 60, "the revocation")
        if not IS_CONTROL:
            cluster.signal_node(0, signal.SIGSTOP)
            cluster.signal_node(1, signal.SIGSTOP)
        cluster.signal_node(2, signal.SIGCONT)
        time.sleep(20)
        status, response = send_query()
        assert status != 0, response
        check(status != 200, "node 2 answers a query with a token that was revoked 20 s ago")


run_case(case)
