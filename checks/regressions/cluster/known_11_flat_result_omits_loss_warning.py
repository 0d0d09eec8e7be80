"""After `abandon-data`, flat results, report links and saved audiences are silently partial.

Steps: one node with 1,000 users. Damage one run file, restart, and run `cluster abandon-data --accept-data-loss`. Then fetch a
count as CSV, fetch a report link, and save an audience of all users.
With --control, no file is damaged and nothing is abandoned.

Got: the JSON answer has about 940 users and a warning. The other three succeed with the same number and nothing that marks the loss.
Expected: each fails, or marks the loss in a header, a column or a field.

Cause: `send_flat_result` (crates/server/src/http/flat_results.rs) drops `warnings`, and `read_page`
(crates/cluster/src/query/audiences.rs) never calls `describe_losses`.
"""

import json
import re
import urllib.error
import urllib.request
from pathlib import Path

from harness import HTTP_OPENER, IS_CONTROL, Cluster, check, run_case, wait_until

DATASET_PATH = "/v1/datasets/ads"
USER_COUNT = 1000


def is_loss_marked(cluster, method, path, body=None):
    request = urllib.request.Request(cluster.urls[0] + path, body and json.dumps(body).encode(), method=method)
    try:
        with HTTP_OPENER.open(request, timeout=30) as response:
            return bool(re.search("warning|lost|loss", f"{response.headers}{response.read()}", re.IGNORECASE))
    except urllib.error.HTTPError:
        return True


def case():
    with Cluster(1, node_options=["--flush-interval", "1s"]) as cluster:
        rows = "".join(f"u{index},1790000000,click\n" for index in range(USER_COUNT))
        assert (
            cluster.run_command(
                "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
            ).returncode
            == 0
        )
        assert cluster.request("PUT", f"{DATASET_PATH}/reports/total", {"query": {"type": "count"}})[0] == 200
        link_path = cluster.request("POST", f"{DATASET_PATH}/reports/total/link")[1]["path"]
        if not IS_CONTROL:
            data_directory = Path(cluster.nodes[0]["data_dir"])
            wait_until(lambda: not any((data_directory / "slices").iterdir()), 60, "log truncation")
            cluster.kill_nodes(0)
            run_path = min(data_directory.glob("replicas/*/*.run"))
            run_path.write_bytes(run_path.read_bytes()[:100])
            cluster.restart_nodes(0)
            wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
            assert cluster.run_command("cluster", "abandon-data", "--accept-data-loss").returncode == 0
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "queries to resume")
        answer = cluster.query("ads", {"type": "count"})[1]
        user_count = answer["rows"][0]["users"]
        assert (user_count == USER_COUNT) == IS_CONTROL and bool(answer["warnings"]) != IS_CONTROL, answer
        requests = {
            "flat result": ("POST", f"{DATASET_PATH}/query?format=csv", {"type": "count"}),
            "link": ("GET", link_path),
            "audience": ("PUT", f"{DATASET_PATH}/audiences/everybody", {"type": "users"}),
        }
        unmarked = [name for name, request in requests.items() if not is_loss_marked(cluster, *request)]
        check(
            user_count == USER_COUNT or not unmarked,
            f"{user_count} of {USER_COUNT} users remain, and these have no warning: {unmarked}",
        )


run_case(case)
