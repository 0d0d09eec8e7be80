"""With a `--dataset` token, every write command stalls for 10 s and then warns that its commit is not visible.

Steps:
1. Start a cluster with a secret, and create a `write` token with `--dataset ads`.
2. Run `userseq load ads events.csv` with it. (`ingest`, `table put`, `erase` and `restore` share the code.)
With --control, the token has no `--dataset`.

Got: the command takes over 10 s, prints "warning: commit 1 is saved but not yet visible" although a query counts the commit
after about a second, and adds about 350 records with status 403 to the audit log.
Expected: the command returns once the commit is visible, without a warning or a refused request.

Cause: `wait_until_visible` (crates/userseq/src/connection.rs:107) polls `GET /v1/cluster/snapshot` and treats an error as "not
visible". `get_snapshot` (crates/server/src/http/cluster.rs) calls `authorize_cluster`, which refuses every `--dataset` token.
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
    with SecuredCluster(3) as cluster:
        token = cluster.create_token("loader", "write", *([] if IS_CONTROL else ["--dataset", "ads"]))
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,click\n")
        start_time = time.monotonic()
        process = cluster.run_command("load", "ads", events_path, environment={"USERSEQ_TOKEN": token})
        elapsed_seconds = time.monotonic() - start_time
        assert process.returncode == 0, process.stderr
        answer = cluster.send_checked(token, "POST", "/v1/datasets/ads/query", {"type": "count"})
        refusal_count = sum(
            path.read_text().count("status=403") for path in (cluster.directory / "cluster").glob("*.log")
        )
        check(
            "not yet visible" not in process.stderr,
            f"load took {elapsed_seconds:.1f} s and printed {process.stderr.strip()!r}; a query has {answer['rows']} with "
            f"lag_seconds {answer['lag_seconds']}; the audit log has {refusal_count} records with status 403",
        )


run_case(case)
