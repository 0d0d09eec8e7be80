"""A `write` token that is limited to one dataset can read every S3 location that the nodes allow.

Steps: the nodes allow `ads/` and `payroll/` of one bucket. A token for the dataset `ads` loads `payroll/` into it.
Got: exit 0, so the token can query those rows.
Expected: a refusal.
Cause: neither `--allow-location` nor a token relates a location to a dataset.
Control: only `ads/` is allowed.
Needs: s3_server.py.
"""

import subprocess
import tempfile
from pathlib import Path

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def run_offline_command(*arguments: str) -> str:
    return subprocess.check_output([get_binary_path(), *arguments], text=True).strip()


def case() -> None:
    names = ["ads"] if IS_CONTROL else ["ads", "payroll"]
    node_options = [f"--allow-location={BUCKET_URL}/{name}" for name in names]
    with tempfile.TemporaryDirectory() as directory, S3Server() as server:
        secret_path = str(Path(directory, "cluster.secret"))
        run_offline_command("secret", "create", secret_path)
        secret_options = ["--secret-file", secret_path]
        token = run_offline_command("token", "create", *secret_options, "--name=ana", "--role=write", "--dataset=ads")
        for name in ("ads", "payroll"):
            server.objects[f"{name}/a.csv"] = f"user_id,timestamp,event_type\nana,2026-11-01,{name}\n".encode()
        with Cluster(1, node_options=node_options, start_options=secret_options) as cluster:
            own_load, other_load = (
                cluster.run_command("load", "ads", f"{BUCKET_URL}/{name}/", environment={"USERSEQ_TOKEN": token})
                for name in ("ads", "payroll")
            )
        assert own_load.returncode == 0, own_load.stderr
        check(other_load.returncode != 0, "a token for the dataset ads loaded the objects below payroll/")


run_case(case)
