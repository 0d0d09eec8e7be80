"""Loads of an export that records rounded ranges."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

SAMPLE_PATH = Path(__file__).parents[3] / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"
HEADER = "user_id,timestamp,event_type,revenue\n"
# Both lie in the ranges of the export, and are equal to six places.
CLICK_ROWS = [f"zoe,2026-11-01T10:00:00Z,click,{revenue}\n" for revenue in ("0.0000121", "0.0000122")]
CLICKS = HEADER + "".join(CLICK_ROWS)


def create_rounded_export(cluster, *dataset_names):
    """Export the sample backup of release 0.2.0 as Parquet, and declare `dataset_names` with its properties."""
    subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
    export_path = cluster.directory / "export"
    cluster.run_command("restore", "old", cluster.directory / "backup").check_returncode()
    cluster.run_command("export", "old", export_path).check_returncode()
    properties = cluster.request("GET", "/v1/datasets/old")[1]["properties"]
    for name in dataset_names:
        assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": properties})[0] == 200
    return export_path


@contextlib.contextmanager
def hold_export_load(cluster, dataset, export_path):
    """Fail a load of the export. Another open load defers the removal of its ranges to the end of the block."""
    path = f"/v1/datasets/{dataset}/loads"
    load_id = cluster.request("POST", path)[1]["load_id"]
    rows = "".join(f"1,bob,2026-11-30,purchase,{revenue}\n" for revenue in (1, 2))
    result = cluster.run_command(
        "load", dataset, export_path, cluster.write_file("ids.csv", f"event_id,{HEADER}{rows}")
    )
    assert result.returncode == 1 and "keep-first" in result.stderr, result.stderr
    yield
    assert cluster.request("DELETE", f"{path}/{load_id}")[0] == 200


def start_ingest(cluster, dataset):
    """Start `ingest` of standard input, and give it the time to read the dataset."""
    environment = {**os.environ, "USERSEQ_URL": cluster.urls[0]}
    argv = [cluster.binary_path, "ingest", dataset]
    process = subprocess.Popen(argv, stdin=subprocess.PIPE, text=True, env=environment, start_new_session=True)
    cluster.processes.append(process)
    # `ingest` reads the header before the precision.
    process.stdin.write(HEADER)
    process.stdin.flush()
    time.sleep(1)
    return process


def count_clicks(cluster, dataset):
    """Count the stored events of `CLICK_ROWS`."""
    status, text = cluster.request("GET", f"/v1/datasets/{dataset}/export?format=csv")
    assert status == 200, text
    return text.count(b"zoe")
