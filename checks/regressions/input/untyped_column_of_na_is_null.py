"""A bulk load stores the text `NA` as null if a column without a type has no other value.

Steps: load an event whose `region` is `NA`. With --control, a second event has the region `EU`.

Got: null, with a warning.
Expected: `NA`, or a refusal.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        rows = "ana,2026-11-02,click,NA\n" + "ben,2026-11-02,click,EU\n" * IS_CONTROL
        path = cluster.write_file("events.csv", f"user_id,timestamp,event_type,region\n{rows}")
        if cluster.run_command("load", "ads", path).returncode == 0:
            groups = [
                row["group"] for row in cluster.query("ads", {"type": "count", "breakdown": ["region"]})[1]["rows"]
            ]
            check(["NA"] in groups, f"the groups are {groups}")


run_case(case)
