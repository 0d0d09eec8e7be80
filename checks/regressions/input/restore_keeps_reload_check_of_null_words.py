"""A restored dataset refuses a batch whose `NULL` was null before its property became a `string`.

Steps: commit a row with `NULL` in an `unknown` property, declare that a `string`, back up and restore. Send the row again.
Expected: 400 from both datasets, although the restore has declared the property a `string` from the start.
"""

from harness import Cluster, check, run_case

BODY = "user_id,timestamp,event_type,medium\nana,1793520000,page_view,NULL\n"


def case():
    with Cluster(1) as cluster:

        def send_row(dataset):
            return cluster.request("POST", f"/v1/datasets/{dataset}/events", BODY, {"Content-Type": "text/csv"})

        cluster.run_command("dataset", "put", "ads", "medium=unknown", check=True)
        sequence = send_row("ads")[1]["sequence"]
        assert cluster.request("POST", "/v1/datasets/ads/query", {"type": "count", "min_snapshot": sequence})[0] == 200
        cluster.run_command("dataset", "put", "ads", "medium=string", check=True)
        cluster.run_command("backup", "ads", cluster.directory / "backup", check=True)
        cluster.run_command("restore", "copy", cluster.directory / "backup", check=True)
        for dataset in ["ads", "copy"]:
            reply = send_row(dataset)
            check(reply[0] == 400, f"the repeat in {dataset} got {reply}")


run_case(case)
