"""The audit record of a request with a revoked or expired token does not have the token's name.

Steps:
1. Start a cluster with a secret. Revoke the token `leaked`, and let the token `outdated` expire.
2. Send a request with each token, and read the node's audit log.
With --control, both tokens are valid and get 403 instead.

Got: both records have status=401 and caller="", like a request without any token. An operator cannot see that a revoked
token is still in use, or which job's token has expired.
Expected: "every 401 and 403" is logged "with the --name of the caller's token" (docs/security.md, Audit log). Both tokens have a
valid signature, and the response names them.

Cause: `audit_request` (crates/server/src/http/audit.rs) sets `record.claims` only if `authenticate_client` succeeds.
"""

import http.client
import json
import ssl
import subprocess
import time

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
    with SecuredCluster(1) as cluster:
        tokens = {
            "leaked": cluster.create_token("leaked", "read"),
            "outdated": cluster.create_token("outdated", "read", *([] if IS_CONTROL else ["--expires-in", "1s"])),
        }
        if not IS_CONTROL:
            cluster.send_checked(
                cluster.create_token("operator", "admin"), "POST", "/v1/cluster/revocations", {"name": "leaked"}
            )
        time.sleep(2)
        for token in tokens.values():
            status, response = cluster.send_with_token(token, "DELETE", "/v1/datasets/ads")
            assert status == (403 if IS_CONTROL else 401), (status, response)
        time.sleep(1)
        records = [
            line
            for line in (cluster.directory / "cluster" / "node-0.log").read_text().splitlines()
            if "userseq::audit" in line and "/v1/datasets/ads" in line
        ]
        missing_names = [name for name in tokens if not any(name in record for record in records)]
        check(not missing_names, f"the audit log lacks the token names {missing_names}: {records}")


run_case(case)
