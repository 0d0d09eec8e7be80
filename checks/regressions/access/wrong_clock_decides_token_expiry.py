"""One node with a wrong clock accepts expired tokens, or refuses valid ones.

Steps, on three nodes with a secret:
  1. Create an admin token that expires after 2 s, and a read token that expires after one day. Wait until the first has expired.
  2. The wall clock of node 2 jumps back by one hour. Drop a dataset through it with the expired token.
  3. The clock jumps to two days ahead. Query with the valid token and the URLs of all nodes, node 2 first.
With --control, the clock does not jump.

Got: the expired token drops the dataset, although the other nodes give it 401. The valid token gets 401, on which the
command line does not fail over, so the query fails.
Expected: expired tokens are refused, and one wrong clock affects only that node's `lag_seconds` and `complete_until`.

Cause: `authenticate_client` (crates/server/src/http/access.rs:43) passes the local wall clock to `verify_bearer`, and not
`CatalogState::correct_wall_time`, which bounds it by the voters' clocks. Report links do the same (reports.rs:230).

Needs: libfaketime (Debian package `faketime`).
"""

import time

from manual_cluster import ManualCluster
from wall_clock import WallClock

from harness import IS_CONTROL, check, run_case, wait_until

SHIFTED_NODE_INDEX = 2


def case():
    with ManualCluster(3) as cluster:
        secret_path = cluster.directory / "secret"
        assert cluster.run_command("secret", "create", secret_path).returncode == 0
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
            cluster.start_node(index, clock.environment if index == SHIFTED_NODE_INDEX else None)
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
        clock.set_offset(0 if IS_CONTROL else -3600)
        time.sleep(3)
        if run_with_token(expired_token, [SHIFTED_NODE_INDEX], "dataset", "drop", "sales", "--yes").returncode == 0:
            failures.append("an expired token dropped a dataset")
        clock.set_offset(0 if IS_CONTROL else 2 * 86400)
        time.sleep(3)
        result = run_with_token(valid_token, [SHIFTED_NODE_INDEX, 0, 1], "query", "ads", '{"type": "count"}')
        if result.returncode != 0:
            failures.append(f"a query with a valid token failed: {result.stderr.strip()}")
        check(not failures, "; ".join(failures))


run_case(case)
