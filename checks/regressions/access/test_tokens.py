"""Tokens: expiry, revocation, scope and the audit log."""

import os
import re
import signal
import subprocess
import tempfile
import time

import pytest

from support.harness import Cluster, get_binary_path, wait_until
from support.manual_cluster import ManualCluster
from support.s3_server import BUCKET_URL, S3Server
from support.secured_cluster import SecuredCluster
from support.wall_clock import WallClock


def test_audit_log_has_query_of_audience_save():
    """The audit log has the query of `audience save`.

    Steps:
    1. Save an audience from a `users` query with a distinctive condition value.
    2. Search the logs of the node for that value.
    """
    value = "distinctive-page"
    with Cluster(1) as cluster:
        events_path = cluster.write_file(
            "events.csv", f"user_id,timestamp,event_type,page\nana,2026-11-02T09:00:00Z,click,{value}\n"
        )
        cluster.run_checked_command("load", "ads", events_path)
        query = {"type": "users", "events": {"where": [{"property": "page", "op": "eq", "value": value}]}}
        method, path = ("PUT", "audiences/selected")
        status, response = cluster.request(method, f"/v1/datasets/ads/{path}", query)
        assert status == 200, (status, response)
        time.sleep(1)
        records = [
            line
            for line in (cluster.directory / "cluster" / "node-0.log").read_text().splitlines()
            if "userseq::audit" in line
        ]
        assert any(value in record for record in records), (
            f"no audit record has the text of the query; the last is {records[-1]!r}"
        )


def test_audit_log_names_revoked_or_expired_token():
    """The audit log names a revoked or expired token.

    Steps:
    1. Start a cluster with a secret. Revoke the token `leaked`, and let the token `outdated` expire.
    2. Send a request with each token, and read the node's audit log.
    """
    with SecuredCluster(1) as cluster:
        tokens = {
            "leaked": cluster.create_token("leaked", "read"),
            "outdated": cluster.create_token("outdated", "read", "--expires-in", "1s"),
        }
        cluster.send_checked(
            cluster.create_token("operator", "admin"), "POST", "/v1/cluster/revocations", {"name": "leaked"}
        )
        time.sleep(2)
        for token in tokens.values():
            status, response = cluster.send_with_token(token, "DELETE", "/v1/datasets/ads")
            assert status == 401, (status, response)
        time.sleep(1)
        records = [
            line
            for line in (cluster.directory / "cluster" / "node-0.log").read_text().splitlines()
            if "userseq::audit" in line and "/v1/datasets/ads" in line
        ]
        missing_names = [name for name in tokens if not any(name in record for record in records)]
        assert not missing_names, f"the audit log lacks the token names {missing_names}: {records}"


def test_dataset_token_cannot_read_s3_location_of_another_dataset():
    """A dataset token cannot read the S3 location of another dataset.

    Steps: the nodes allow `ads/` and `payroll/` for the datasets of those names, and `day=1/` for no named one. A token
    for `ads` tries every request and command that takes a location.
    """
    locations = [f"ads={BUCKET_URL}/ads", f"payroll={BUCKET_URL}/payroll", f"{BUCKET_URL}/day=1"]
    node_options = [f"--allow-location={location}" for location in locations]
    content = b"user_id,timestamp,event_type,event_id\nana,2026-11-01,click,1\n"
    with S3Server() as server, SecuredCluster(1, node_options=node_options) as cluster:
        server.objects = {f"{prefix}/a.csv": content for prefix in ["ads", "payroll", "day=1"]}
        token = cluster.create_token("ana", "admin", "--dataset=ads")
        for allowed_token, prefix in [(token, "ads"), (cluster.create_token("ben", "write"), "day=1")]:
            result = cluster.run_command(
                "load", "ads", f"{BUCKET_URL}/{prefix}/", "--add-columns", environment={"USERSEQ_TOKEN": allowed_token}
            )
            assert result.returncode == 0, result.stderr

        requests = []
        server.intercept_request = lambda handler: requests.append(handler.path)
        load_id = cluster.send_checked(token, "POST", "/v1/datasets/ads/loads")["load_id"]
        for prefix in ["payroll", "day=1"]:
            url = f"{BUCKET_URL}/{prefix}"
            stored_object = {"object": {"url": f"{url}/a.csv", "byte_count": len(content), "etag": None}}
            for method, path, body in [
                ("POST", "ads/objects/list", {"url": url}),
                ("POST", "payroll/objects/list", {"url": url}),
                ("POST", "ads/objects/infer", stored_object),
                ("PUT", f"ads/loads/{load_id}/parts/0/object", stored_object),
            ]:
                assert cluster.send_with_token(token, method, f"/v1/datasets/{path}", body)[0] == 403, (path, prefix)
            for command in ["backup", "restore", "export"]:
                environment = {"USERSEQ_TOKEN": token, "USERSEQ_URL": cluster.urls[0]}
                environment |= {name: os.environ[name] for name in ["AWS_ENDPOINT", "AWS_ALLOW_HTTP"]}
                result = subprocess.run([get_binary_path(), command, "ads", url], env=environment, capture_output=True)
                assert b"S3 requires AWS_ACCESS_KEY_ID" in result.stderr
        assert requests == []


@pytest.mark.extended
def test_expired_token_is_refused_after_override_quorum():
    """An expired token is refused after `override-quorum`.

    Steps, on a secured cluster of three nodes whose clocks are all right:
    1. Create an admin token that expires in 85 s, and kill every node.
    2. After 90 s, start node 0 and override the quorum.
    3. Once node 0 answers queries, drop a dataset with the expired token.
    """
    with SecuredCluster(3) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        cluster.send_checked(admin_token, "PUT", "/v1/datasets/ads", {"properties": {}})
        expired_token = cluster.create_token("contractor", "admin", "--expires-in", "85s")
        cluster.kill_nodes(0, 1, 2)
        time.sleep(90)
        cluster.restart_nodes(0)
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
        assert status == 401, f"an expired token dropped the dataset: {response}"


@pytest.mark.extended
def test_isolated_node_refuses_revoked_token():
    """An isolated node refuses a revoked token.

    Steps:
    1. On a secured cluster of three nodes, pause node 2 and revoke the token `leaked` through node 0.
    2. Pause nodes 0 and 1, resume node 2, and after 20 s send it a query with that token.
    """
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
        cluster.signal_node(0, signal.SIGSTOP)
        cluster.signal_node(1, signal.SIGSTOP)
        cluster.signal_node(2, signal.SIGCONT)
        time.sleep(20)
        status, response = send_query()
        assert status != 0, response
        assert status != 200, "node 2 answers a query with a token that was revoked 20 s ago"


def test_restarted_node_refuses_revoked_admin_token():
    """A restarted node refuses a revoked admin token.

    Steps:
    1. On a secured cluster of three nodes, revoke the admin token `leaked`, and wait until node 0 refuses it.
    2. Kill all nodes and restart only node 0, with its own disk.
    3. Send `GET /metrics` and `POST /v1/cluster/override-quorum` with the revoked token.
    """
    with SecuredCluster(3) as cluster:
        admin_token, leaked_token = cluster.create_token("operator", "admin"), cluster.create_token("leaked", "admin")
        cluster.send_checked(admin_token, "POST", "/v1/cluster/revocations", {"name": "leaked"})
        wait_until(lambda: cluster.send_with_token(leaked_token, "GET", "/metrics")[0] == 401, 30, "the revocation")
        time.sleep(3)
        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(0)
        probe_path = "/v1/health"
        wait_until(lambda: cluster.send_with_token(None, "GET", probe_path)[0] == 200, 60, f"{probe_path} on node 0")
        time.sleep(3)
        statuses = {
            path: cluster.send_with_token(leaked_token, method, path, timeout=90)[0]
            for method, path in [("GET", "/metrics"), ("POST", "/v1/cluster/override-quorum")]
        }
        assert 200 not in statuses.values(), f"the revoked token got the statuses {statuses}"


class WriteTokenCluster(Cluster):
    """A cluster with `--secret-file`."""

    def start(self):
        self.urls, self.secret_path = [f"127.0.0.1:{self.first_port}"], self.directory / "cluster.secret"
        assert self.run_command("secret", "create", self.secret_path).returncode == 0
        self.start_options += ["--secret-file", str(self.secret_path)]
        super().start()

    def run_with_token(self, name, *arguments):
        options = ["--secret-file", self.secret_path, "--name", name, "--role", "write"]
        token = self.run_command("token", "create", *options, check=True).stdout.strip()
        return self.run_command(*arguments, environment={"USERSEQ_TOKEN": token})


def test_restore_resumes_with_another_write_token():
    """A restore resumes with another `write` token.

    Steps: on a secured node, back up a dataset with a report. Restore it with the `write` token `job-1` while the file
    of its events is missing, which fails after the report is stored. Put the file back, and repeat the command with the
    `write` token `job-2`, as after a rotation, which needs a new name.
    """
    with WriteTokenCluster(1) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
        backup_directory = cluster.directory / "backup"
        for arguments in (
            ("load", "ads", events_path),
            ("report", "save", "ads", "daily", '{"type": "count"}'),
            ("backup", "ads", backup_directory),
        ):
            result = cluster.run_with_token("analyst", *arguments)
            assert result.returncode == 0, result.stderr
        part_path = next(backup_directory.glob("part-*"))
        moved_path = part_path.rename(cluster.directory / "moved-part")
        assert cluster.run_with_token("job-1", "restore", "copy", backup_directory).returncode != 0
        moved_path.rename(part_path)
        result = cluster.run_with_token("job-2", "restore", "copy", backup_directory)
        assert result.returncode == 0, f"the repeated restore failed: {result.stderr}"


def test_one_wrong_clock_does_not_decide_token_expiry():
    """One wrong clock does not decide token expiry.

    Steps, on three nodes with a secret:
    1. Create an admin token that expires after 2 s, and a read token that expires after one day. Wait until the first
       has expired.
    2. The wall clock of node 2 jumps back by one hour. Drop a dataset through it with the expired token.
    3. The clock jumps to two days ahead. Query with the valid token and the URLs of all nodes, node 2 first.
    """
    shifted_node_index = 2
    with ManualCluster(3) as cluster:
        secret_path = cluster.directory / "secret"
        cluster.run_checked_command("secret", "create", secret_path)
        cluster.node_options = ["--secret-file", secret_path]
        urls = [f"https://{address}" for address in cluster.addresses]

        def create_token(name, role, lifetime):
            result = cluster.run_command(
                "token",
                "create",
                "--secret-file",
                secret_path,
                "--name",
                name,
                "--role",
                role,
                "--expires-in",
                lifetime,
            )
            assert result.returncode == 0, result.stderr
            return result.stdout.strip()

        def run_with_token(token, indexes, *arguments):
            return cluster.run_command(
                *arguments,
                environment={"USERSEQ_TOKEN": token, "USERSEQ_URL": ",".join(urls[index] for index in indexes)},
            )

        admin_token, expired_token, valid_token = (
            create_token("admin", "admin", "30d"),
            create_token("contractor", "admin", "2s"),
            create_token("analyst", "read", "1d"),
        )
        clock = WallClock(cluster.directory)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == shifted_node_index else None)
        wait_until(
            lambda: run_with_token(admin_token, [0], "cluster", "init", "--nodes", "3").returncode == 0,
            60,
            "cluster init",
        )
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
        for dataset_name in ("ads", "sales"):
            wait_until(
                lambda: run_with_token(admin_token, [2], "load", dataset_name, events_path).returncode == 0,
                60,
                "a load",
            )
        wait_until(
            lambda: "expired" in run_with_token(expired_token, [0], "status").stderr, 30, "the expiry of the token"
        )

        failures = []
        clock.set_offset(-3600)
        time.sleep(3)
        if run_with_token(expired_token, [shifted_node_index], "dataset", "drop", "sales", "--yes").returncode == 0:
            failures.append("an expired token dropped a dataset")
        clock.set_offset(2 * 86400)
        time.sleep(3)
        result = run_with_token(valid_token, [shifted_node_index, 0, 1], "query", "ads", '{"type": "count"}')
        if result.returncode != 0:
            failures.append(f"a query with a valid token failed: {result.stderr.strip()}")
        assert not failures, "; ".join(failures)


def test_write_with_dataset_token_returns_once_it_is_visible():
    """A write with a dataset token returns once it is visible.

    Steps:
    1. Start a cluster with a secret, and create a `write` token with `--dataset ads`.
    """
    with SecuredCluster(3) as cluster:
        token = cluster.create_token("loader", "write", "--dataset", "ads")
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,click\n")
        start_time = time.monotonic()
        process = cluster.run_command("load", "ads", events_path, environment={"USERSEQ_TOKEN": token})
        elapsed_seconds = time.monotonic() - start_time
        assert process.returncode == 0, process.stderr
        answer = cluster.send_checked(token, "POST", "/v1/datasets/ads/query", {"type": "count"})
        refusal_count = sum(
            path.read_text().count("status=403") for path in (cluster.directory / "cluster").glob("*.log")
        )
        assert "not yet visible" not in process.stderr, (
            f"load took {elapsed_seconds:.1f} s and printed {process.stderr.strip()!r}; a query has {answer['rows']} with "
            f"lag_seconds {answer['lag_seconds']}; the audit log has {refusal_count} records with status 403"
        )


def test_s3_load_accepts_dataset_token():
    """An S3 load accepts a dataset token.

    Steps: a cluster with a secret and `--allow-location`. `token create --role write --dataset ads`. With that token,
    `load ads s3://logs/ads/`, and then `load ads FILE`.
    """
    content = b"user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,click\n"
    with tempfile.TemporaryDirectory() as directory, S3Server() as server:
        secret_path = f"{directory}/cluster.secret"
        subprocess.run([get_binary_path(), "secret", "create", secret_path], check=True, capture_output=True)
        token = subprocess.run(
            [
                get_binary_path(),
                "token",
                "create",
                "--secret-file",
                secret_path,
                "--name",
                "nightly",
                "--role",
                "write",
                "--dataset",
                "ads",
            ],
            check=True,
            capture_output=True,
            text=True,
        ).stdout.strip()
        server.objects["ads/1.csv"] = content
        with Cluster(
            node_options=["--allow-location", f"ads={BUCKET_URL}"], start_options=["--secret-file", secret_path]
        ) as cluster:
            problems = []
            for location in [f"{BUCKET_URL}/ads/", cluster.write_file("1.csv", content)]:
                start_time = time.monotonic()
                outcome = cluster.run_command("load", "ads", location, environment={"USERSEQ_TOKEN": token})
                if outcome.returncode != 0 or "not yet visible" in outcome.stderr:
                    problems.append(
                        f"exit {outcome.returncode} after {time.monotonic() - start_time:.1f} s: {outcome.stderr.strip()}"
                    )
            assert not problems, "; ".join(problems)
