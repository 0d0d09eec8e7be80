"""A node without the catalog refuses a valid token as unavailable, and not as wrong (docs/security.md)."""

import signal

import psycopg
import pytest

from support.harness import wait_until
from support.secured_cluster import SecuredCluster

XFAIL = pytest.mark.xfail(raises=pytest.fail.Exception, reason="every error of a login becomes SQLSTATE 28P01")


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=XFAIL), False])
def test_valid_token_is_not_audited_as_unauthorized(has_trigger):
    """The trigger is that the other voters are paused while the node restarts."""
    with SecuredCluster(3) as cluster:
        token = cluster.create_token("analyst", "read")
        for index in (1, 2) if has_trigger else ():
            cluster.signal_node(index, signal.SIGSTOP)
        cluster.kill_nodes(0)
        cluster.restart_nodes(0)
        expected_status = 503 if has_trigger else 200
        wait_until(
            lambda: cluster.send_with_token(token, "GET", "/v1/datasets")[0] == expected_status,
            60,
            f"status {expected_status}",
        )
        connection = psycopg.pq.PGconn.connect(
            f"host=127.0.0.1 port={cluster.first_port} user=analyst password={token} sslmode=require".encode()
        )
        is_connected = connection.status == psycopg.pq.ConnStatus.OK
        connection.finish()
        assert is_connected != has_trigger
        lines = (cluster.directory / "processes.log").read_text().splitlines()
    if refusals := [line for line in lines if 'protocol="postgres" status=401' in line]:
        pytest.fail(f"audit records with status 401: expected none, actual {refusals}")
