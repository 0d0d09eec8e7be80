"""A briefly paused node evaluates the matcher of an export on the wrong property of a re-created dataset.

Steps, on four nodes: create `ads` with the property `country`. Pause the node that is no voter. Drop `ads`, create it
with `campaign` and `country`, and load one event of `de` and one of `us`. Send the paused node an export of the new
snapshot with `events` = country ne "de", and resume it. With --control the node resumes, and catches up, before the
request.

Got: status 200, with the columns of the new dataset and both events, also the one whose country is `de`.
Expected: only the event of `us`. An error is accepted too.

Cause: `export_dataset` (crates/server/src/http/export.rs) resolves the matcher against `get_dataset`, the node's stale
copy, which binds `country` to property index 0. `export_selection` (crates/cluster/src/export.rs) then refreshes the
state to find the snapshot, and looks the dataset up by name again. Index 0 of that dataset is `campaign`.
"""

import csv
import json
import signal
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

MATCHER = {"where": [{"property": "country", "op": "ne", "value": "de"}]}


def create_dataset(cluster, dataset_name, property_names, rows, index):
    """Create the dataset through the node `index`, and return a snapshot that has `rows`."""
    path = f"/v1/datasets/{dataset_name}"
    assert cluster.request("PUT", path, {"properties": dict.fromkeys(property_names, "string")}, index=index)[0] == 200
    body = "\n".join([",".join(["user_id,timestamp,event_type", *property_names]), *rows])
    status, reply = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"}, index)
    assert status == 200, reply
    return cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]}, index)[1]["snapshot"]


def find_idle_non_voter(cluster):
    status = cluster.request("GET", "/v1/cluster")[1]
    urls = [node["url"].rstrip("/") for node in status["nodes"] if not node["voter"] and node["state"] == "up"]
    return urls[0] if len(urls) == 1 and status["under_replicated_partitions"] == 0 else None


def get_snapshot(cluster, index):
    return cluster.request("GET", "/v1/cluster/snapshot", index=index)[1].get("snapshot", 0)


def run_attempt(cluster, dataset_name):
    paused_index = cluster.urls.index(wait_until(lambda: find_idle_non_voter(cluster), 60, "a healthy cluster"))
    other_index = (paused_index + 1) % len(cluster.urls)
    create_dataset(cluster, dataset_name, ["country"], ["1,2026-11-01T10:00:00Z,click,de"], paused_index)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    assert cluster.request("DELETE", f"/v1/datasets/{dataset_name}", index=other_index)[0] == 200
    rows = ["1,2026-11-01T10:00:00Z,click,spring,de", "2,2026-11-01T10:00:00Z,click,summer,us"]
    snapshot = create_dataset(cluster, dataset_name, ["campaign", "country"], rows, other_index)
    if IS_CONTROL:
        cluster.signal_node(paused_index, signal.SIGCONT)
        wait_until(lambda: get_snapshot(cluster, paused_index) >= snapshot, 30, f"snapshot {snapshot}")
    parameters = urllib.parse.urlencode({"format": "csv", "snapshot": snapshot, "events": json.dumps(MATCHER)})
    path = f"/v1/datasets/{dataset_name}/export?{parameters}"
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(cluster.request, "GET", path, index=paused_index) for _ in range(4)]
        time.sleep(0.3)
        cluster.signal_node(paused_index, signal.SIGCONT)
    files = [content for status, content in (future.result() for future in futures) if status == 200]
    for content in files:
        countries = sorted(row[-1] for row in csv.reader(content.decode().splitlines()[1:]))
        check(countries == ["us"], f"the export with country ne 'de' has the countries {countries}, expected ['us']")
    return len(files)


def case():
    with Cluster(node_count=4) as cluster:
        print(f"{sum(run_attempt(cluster, f'ads{index}') for index in range(3))} exports were right")


run_case(case)
