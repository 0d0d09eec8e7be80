"""After a lost reply, `table drop`, `report delete` and `load-abort` report a failure although they took effect.

Steps: the connection to the first URL breaks after the node has answered the DELETE request. The command repeats it on the next URL.
Got: exit 1 with 'table "campaigns" does not exist', 'report "daily" does not exist' and 'dataset "new" does not exist'.
Expected: exit 0, as for `dataset drop` and `erase`. docs/http-api.md: "Every other request is safe to repeat as it is".
Cause: these requests have no idempotency key (crates/client/src/tables.rs:50, reports.rs:34, client.rs `abort_load`), and the
client returns the 404 of its own second attempt.
Control: no reply is lost.
Needs: tcp_proxy.py.
"""

from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, run_case


class ReplyDroppingProxy(TcpProxy):
    is_deleting = False

    def forward_request(self, chunk, node):
        self.is_deleting |= chunk.startswith(b"DELETE ")
        node.sendall(chunk)

    def forward_response(self, chunk, client):
        if self.is_deleting and not IS_CONTROL:
            self.is_deleting = False
            raise ConnectionResetError
        client.sendall(chunk)


def case():
    with Cluster() as cluster, ReplyDroppingProxy(cluster.urls[0]) as proxy:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01T10:00:00Z,view,c1\n"
        )
        table_path = cluster.write_file("campaigns.csv", "campaign,owner\nc1,ana\n")
        for arguments in [
            ("load", "ads", events_path),
            ("table", "put", "ads", "campaigns", table_path, "--key", "campaign"),
            ("report", "save", "ads", "daily", '{"type": "count"}'),
            ("load-begin", "new", events_path, "--idempotency-key", "first"),
        ]:
            assert cluster.run_command(*arguments).returncode == 0
        problems = []
        for arguments in [
            ("table", "drop", "ads", "campaigns", "--yes"),
            ("report", "delete", "ads", "daily"),
            ("load-abort", "new", "--load", "first"),
        ]:
            outcome = cluster.run_command(
                *arguments, environment={"USERSEQ_URL": ",".join([proxy.url, *cluster.urls[1:]])}
            )
            if outcome.returncode != 0:
                problems.append(f"{arguments[0]}: {outcome.stderr.strip()}")
        check(not problems, "; ".join(problems))


run_case(case)
