"""An S3 load stores the partition value `NULL` as null, although the load also has Hive's marker for null.

Steps: a location has the directories `coupon=NULL` and `coupon=__HIVE_DEFAULT_PARTITION__`, as Spark writes them for the text `NULL` and
for null. Each has one event.
Got: exit 0 and no warning. A breakdown by `coupon` has both events in the null group.
Expected: the groups "NULL" and null, as from a local directory. docs/loading.md: `NULL` is null "unless the load has both for one name".
Cause: `keep_null_texts` (crates/formats/src/directory.rs) runs only in `open_inputs`. A node opens each object by itself
(`open_object`, crates/server/src/http/objects.rs), and `ObjectLoad::run`, which has the whole listing, passes nothing on.
Control: the same files are loaded from a local directory.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for index, value in enumerate(["NULL", "__HIVE_DEFAULT_PARTITION__", "SUMMER"]):
            key = f"ads/coupon={value}/part-0.csv"
            server.objects[key] = f"user_id,timestamp,event_type\nuser{index},2026-11-02T10:00:00Z,buy\n".encode()
            cluster.write_file(key, server.objects[key])
        result = cluster.run_command("load", "ads", cluster.directory / "ads" if IS_CONTROL else f"{BUCKET_URL}/ads/")
        assert result.returncode == 0, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        counts, expected = {row["group"][0]: row["events"] for row in rows}, {"NULL": 1, None: 1, "SUMMER": 1}
        check(counts == expected, f"the events by coupon are {counts}, expected {expected}")


run_case(case)
