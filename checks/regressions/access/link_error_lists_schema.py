"""The holder of a report link gets the names of all properties, tables and audiences of the dataset.

Steps:
1. On a secured cluster, save a report that filters by the audience `buyers`, and create its link.
2. Drop `buyers`, and fetch the link without a token.
With --control, `buyers` is not dropped.

Got: 400 `unknown audience "buyers"; the dataset has ["oncology_patients"]`. For a dropped lookup table the message lists every
property as well.
Expected: the token "opens that one report and nothing else", so the error names nothing that the report does not use.

Cause: `follow_link` (crates/server/src/http/reports.rs) returns the parser's error unchanged
(crates/model/src/query/derived.rs:83 and :107).
"""

import http.client
import json
import ssl
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

DATASET_PATH = "/v1/datasets/ads"
UNRELATED_AUDIENCE = "oncology_patients"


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
        token = cluster.create_token("operator", "admin")
        cluster.send_checked(token, "PUT", DATASET_PATH, {"properties": {}})
        for name in ("buyers", UNRELATED_AUDIENCE):
            cluster.send_checked(token, "PUT", f"{DATASET_PATH}/audiences/{name}", {"type": "users"})
        query = {"type": "count", "user_filters": [{"audience": "buyers"}]}
        cluster.send_checked(token, "PUT", f"{DATASET_PATH}/reports/weekly", {"query": query})
        link_path = cluster.send_checked(token, "POST", f"{DATASET_PATH}/reports/weekly/link")["path"]
        if not IS_CONTROL:
            cluster.send_checked(token, "DELETE", f"{DATASET_PATH}/tables/buyers")
        time.sleep(3)
        status, response = cluster.send_with_token(None, "GET", link_path)
        assert status != 0, response
        check(UNRELATED_AUDIENCE not in str(response), f"a request without a token got {status}: {response}")


run_case(case)
