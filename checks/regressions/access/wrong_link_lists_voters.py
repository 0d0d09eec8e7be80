"""Without a quorum, a request for a link that does not exist gets the addresses and states of the catalog's voters.

Steps, on a secured cluster of three nodes: kill nodes 1 and 2, and at once send node 0 a request without a bearer token
for a link of a dataset that does not exist. With --control, no node is killed.

Got: 503, whose message lists each voter's address and error. Release 0.3.0 gives 401.
Expected: no names of nodes, which the server hides even from the holder of a valid link.

Cause: `follow_link` (crates/server/src/http/reports.rs) now calls `read_linearizable` for an unknown link, and returns its
error without `hide_cause`. The same holds for its `check_ready`, and for that of `confirm_recent`.
"""

import http.client
import json
import ssl
import subprocess

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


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
        cluster.send_checked(cluster.create_token("operator", "admin"), "PUT", "/v1/datasets/ads", {"properties": {}})
        if not IS_CONTROL:
            cluster.kill_nodes(1, 2)
        status, response = cluster.send_with_token(None, "GET", "/v1/datasets/none/reports/none/link?token=none")
        assert status in (401, 503), response
        check("127.0.0.1:" not in str(response), f"a request without credentials got {status} {response}")


run_case(case)
