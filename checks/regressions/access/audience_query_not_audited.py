"""The query of `audience save` is not in the audit log.

Steps:
1. Save an audience from a `users` query with a distinctive condition value.
2. Search the logs of the node for that value.
With --control, the same query is sent to `POST D/query`.

Got: only `PUT /v1/datasets/ads/audiences/selected status=200` is logged. The query selects every matching user id, which the
audience's export then returns, and no record says which users were selected.
Expected: "every query with its text" (docs/security.md, Audit log).

Cause: `save_audience` (crates/server/src/http/tables.rs) does not go through `answer_query`, which writes the record.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

VALUE = "distinctive-page"


def case():
    with Cluster(1) as cluster:
        events_path = cluster.write_file(
            "events.csv", f"user_id,timestamp,event_type,page\nana,2026-11-02T09:00:00Z,click,{VALUE}\n"
        )
        assert cluster.run_command("load", "ads", events_path).returncode == 0
        query = {"type": "users", "events": {"where": [{"property": "page", "op": "eq", "value": VALUE}]}}
        method, path = ("POST", "query") if IS_CONTROL else ("PUT", "audiences/selected")
        status, response = cluster.request(method, f"/v1/datasets/ads/{path}", query)
        assert status == 200, (status, response)
        time.sleep(1)
        records = [
            line
            for line in (cluster.directory / "cluster" / "node-0.log").read_text().splitlines()
            if "userseq::audit" in line
        ]
        check(
            any(VALUE in record for record in records),
            f"no audit record has the text of the query; the last is {records[-1]!r}",
        )


run_case(case)
