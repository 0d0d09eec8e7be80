"""After `override-quorum` on a sole survivor, expired tokens are accepted again, for as long as the outage lasted.

Steps, on a secured cluster of three nodes whose clocks are all right:
1. Create an admin token that expires in 85 s, and kill every node.
2. After 90 s, start node 0 and override the quorum. With --control, start all three nodes instead.
3. Once node 0 answers queries, drop a dataset with the expired token.

Got: 200, and the dataset is gone. The watermark stays behind by the length of the outage, and so does expiry: after an
outage of a day, a token of one hour (such as `override-N` itself) lasts 25. Release 0.3.0 gives 401.
Expected: 401. docs/security.md: expired tokens are refused, and "a node with a wrong clock is off by a minute at most".

Cause: `check_known_validity` (crates/server/src/http/access.rs) and `is_link_active` clamp the node's time to the
watermark plus a minute, and `read_median_clock` (crates/catalog/src/leader/epochs.rs) continues the last watermark from
before the outage for each of the two missing clocks.
"""

import http.client
import json
import re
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
        admin_token = cluster.create_token("operator", "admin")
        cluster.send_checked(admin_token, "PUT", "/v1/datasets/ads", {"properties": {}})
        expired_token = cluster.create_token("contractor", "admin", "--expires-in", "85s")
        cluster.kill_nodes(0, 1, 2)
        time.sleep(90)
        cluster.restart_nodes(*([0, 1, 2] if IS_CONTROL else [0]))
        if not IS_CONTROL:
            path = "/v1/cluster/override-quorum"
            wait_until(lambda: cluster.send_with_token(admin_token, "GET", "/metrics")[0] == 200, 30, "node 0")
            time.sleep(3)
            status, response = cluster.send_with_token(admin_token, "POST", path, {})
            if status == 403:
                name = re.search(r"override-\d+", response["error"]["message"]).group()
                cluster.send_checked(cluster.create_token(name, "admin"), "POST", path, {})

        def is_available():
            return cluster.send_with_token(admin_token, "POST", "/v1/datasets/ads/query", {"type": "count"})[0] == 200

        wait_until(is_available, 60, "a query on node 0")
        time.sleep(5)
        status, response = cluster.send_with_token(expired_token, "DELETE", "/v1/datasets/ads")
        assert status in (200, 401), response
        check(status == 401, f"an expired token dropped the dataset: {response}")


run_case(case)
