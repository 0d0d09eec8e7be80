"""An `audience save` whose client disconnects leaves an open load for an hour, which blocks `remove-node`.

Steps, on four nodes:
1. Load 100,000 users, begin to save a funnel cell as an audience, and close the connection after 0.5 s, as Ctrl-C does.
2. After 10 s, list the loads. If one is open, run `cluster remove-node` for a node that is not a voter.
With --control, the client waits for the response.

Got: a load stays open, and counts towards the limit of 200 tables until it expires. `remove-node` exits with 1 and names the load
as one of the dataset ".table-3", a name that no command accepts.
Expected: no open load, as after Ctrl-C in `load` or after any other failure of the save.

Cause: `complete_table_load` (crates/cluster/src/tables.rs:104) aborts the load only if its future runs to the end, and the HTTP
handler is dropped when the client leaves. `put_table` has the same structure.
"""

import subprocess
import time

from harness import IS_CONTROL, Cluster, check, run_case

DATASET_PATH = "/v1/datasets/ads"


def case():
    with Cluster(4, thread_count=1) as cluster:
        rows = "".join(
            f"u{user},{1790000000 + step},click,c{(user + step) % 50}\n" for user in range(100_000) for step in range(3)
        )
        assert (
            cluster.run_command(
                "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\n" + rows)
            ).returncode
            == 0
        )
        query = {
            "type": "funnel",
            "steps": [{}, {}, {}],
            "breakdown": ["campaign"],
            "sample": {"rows": [{}], "cell": "/users/0"},
        }
        status, response = cluster.request(
            "PUT", f"{DATASET_PATH}/audiences/entrants", query, timeout=120 if IS_CONTROL else 0.5
        )
        assert status in (0, 200), (status, response)
        time.sleep(10)
        open_loads = [
            load for load in cluster.request("GET", f"{DATASET_PATH}/loads")[1]["loads"] if load["state"] != "committed"
        ]
        if not open_loads:
            return
        url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if not node["voter"])
        try:
            process = cluster.run_command("cluster", "remove-node", url, timeout=45)
            removal = f"exited with {process.returncode}: {process.stderr.strip()}"
        except subprocess.TimeoutExpired:
            removal = "did not return in 45 s"
        check(False, f"the cancelled save left {open_loads}; remove-node {removal}")


run_case(case)
