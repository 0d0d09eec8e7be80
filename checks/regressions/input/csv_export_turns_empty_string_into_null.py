"""An empty string comes back as null from the CSV export of events.

Steps: load an event whose `coupon` is the empty string, export it as CSV, and load that file. With --control, the format is NDJSON.

Got: null.
Expected: the empty string.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        line = '{"user_id": "ana", "timestamp": "2026-11-02", "event_type": "click", "coupon": ""}\n'
        for name in ("ads", "copy"):
            cluster.run_command("dataset", "put", name, "coupon=string").check_returncode()
        cluster.run_command("load", "ads", cluster.write_file("events.ndjson", line * 2)).check_returncode()
        extension = "ndjson" if IS_CONTROL else "csv"
        content = cluster.request("GET", f"/v1/datasets/ads/export?format={extension}")[1]
        cluster.run_command("load", "copy", cluster.write_file(f"export.{extension}", content)).check_returncode()
        groups = [row["group"] for row in cluster.query("copy", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]]
        check(groups == [[""]], f"the groups are {groups}")


run_case(case)
