"""A restarted node accepts a revoked admin token for `override-quorum` and `/metrics`.

Steps:
1. On a secured cluster of three nodes, revoke the admin token `leaked`, and wait until node 0 refuses it.
2. Kill all nodes and restart only node 0, with its own disk.
3. Send `GET /metrics` and `POST /v1/cluster/override-quorum` with the revoked token.
With --control, all nodes restart, and step 3 follows once node 0 is ready.

Got: 200 for both, although the disk of node 0 has the revocation.
Expected: 401 or 503.

Cause: `authenticate_client` (crates/server/src/http/access.rs) skips `check_ready` for `RECOVERY_PATHS`, and the state that it
then reads lacks the entries of the local Raft log.
"""

import http.client
import json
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
        admin_token, leaked_token = cluster.create_token("operator", "admin"), cluster.create_token("leaked", "admin")
        cluster.send_checked(admin_token, "POST", "/v1/cluster/revocations", {"name": "leaked"})
        wait_until(lambda: cluster.send_with_token(leaked_token, "GET", "/metrics")[0] == 401, 30, "the revocation")
        time.sleep(3)
        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(*([0, 1, 2] if IS_CONTROL else [0]))
        probe_path = "/v1/ready" if IS_CONTROL else "/v1/health"
        wait_until(lambda: cluster.send_with_token(None, "GET", probe_path)[0] == 200, 60, f"{probe_path} on node 0")
        time.sleep(3)
        statuses = {
            path: cluster.send_with_token(leaked_token, method, path, timeout=90)[0]
            for method, path in [("GET", "/metrics"), ("POST", "/v1/cluster/override-quorum")]
        }
        check(200 not in statuses.values(), f"the revoked token got the statuses {statuses}")


run_case(case)
