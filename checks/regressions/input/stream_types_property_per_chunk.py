"""A slow stream to `ingest` stores the text `1.10` of an `unknown` property as `1.1`.

Steps: pipe the `version` `beta`, and after its commit `1.10`. With --control, both rows arrive together.

Got: the versions `1.1` and `beta`.
Expected: `1.10` and `beta`.

Cause: `infer_type` (crates/formats/src/binding.rs) types the property by the first value of each chunk.
"""

import json
import subprocess

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"version": "unknown"}})[0] == 200
        argv = [get_binary_path(), "ingest", "ads", "--url", cluster.urls[0]]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            process.stdin.write("user_id,timestamp,event_type,version\nana,1790000000,click,beta\n")
            if not IS_CONTROL:
                process.stdin.flush()
                wait_until(
                    lambda: cluster.request("GET", "/v1/datasets/ads")[1]["properties"]["version"] == "string",
                    30,
                    "the commit of the first row",
                )
            output, _ = process.communicate("ben,1790000000,click,1.10\n")
        query = {"type": "count", "breakdown": ["version"], "min_snapshot": json.loads(output)["sequence"]}
        versions = sorted(row["group"][0] for row in cluster.query("ads", query)[1]["rows"])
        check(versions == ["1.10", "beta"], f"the versions are {versions}")


run_case(case)
