"""A cluster with TLS and tokens."""

import http.client
import json
import ssl
import subprocess

from support.harness import Cluster, get_binary_path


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
