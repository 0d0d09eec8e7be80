"""Loads from S3 and backups to it, against a server that injects faults."""

import json
import random
import subprocess
import threading
import time

import pytest

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server


@pytest.mark.extended
def test_backup_retries_unanswered_upload():
    """A backup retries an unanswered upload.

    Steps: a backup has one part of about 2 MB (the default is tens of megabytes). S3 reads the first PUT of that part
    and never answers. Every later request would succeed.
    """
    with S3Server() as server, Cluster() as cluster:
        rows = "".join(f"{random.randbytes(32).hex()},2026-11-01T10:00:00Z,click\n" for _ in range(60_000))
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", f"user_id,timestamp,event_type\n{rows}")
        )
        upload_sizes, end_event = [], threading.Event()

        def fail_first_upload(handler):
            if handler.command != "PUT" or not handler.key.endswith(".parquet"):
                return False
            upload_sizes.append(int(handler.headers["Content-Length"]))
            if len(upload_sizes) > 1:
                return False
            end_event.wait(150)
            return True

        server.intercept_request, start_time = fail_first_upload, time.monotonic()
        outcome = cluster.run_command("backup", "ads", f"{BUCKET_URL}/backup", timeout=150)
        end_event.set()
        assert outcome.returncode == 0, (
            f"backup failed after {time.monotonic() - start_time:.0f} s and the uploads {upload_sizes}: {outcome.stderr.strip()}"
        )


def test_load_commits_nothing_after_listing_error():
    """A load commits nothing after a listing error.

    Steps: a location has five objects of one event, and the server lists two per page. The first request for the second
    page gets status 200 and `<Error><Code>InternalError</Code></Error>`. S3's reference for ListObjectsV2 warns that a
    200 response can contain invalid XML.
    """
    object_count = 5
    with S3Server(page_size=2) as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for index in range(object_count):
            server.objects[f"ads/{index}.csv"] = f"user_id,timestamp,event_type\nu{index},2026-11-01,click\n".encode()

        def fail_second_page(handler):
            if "continuation-token" in handler.parameters:
                server.intercept_request = lambda _: False
                handler.send_reply(200, b"<Error><Code>InternalError</Code></Error>")
                return True

        server.intercept_request = fail_second_page
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        if result.returncode != 0:
            return
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == object_count, f"exit 0 with {event_count} events, expected {object_count}"


def format_csv(event_type, user_numbers):
    return "user_id,timestamp,event_type\n" + "".join(
        f"user{number},2026-11-30T10:00:00Z,{event_type}\n" for number in user_numbers
    )


def test_s3_load_refuses_key_of_another_load():
    """An S3 load refuses the key of another load.

    Steps: `load-begin --idempotency-key KEY` and `load-add --part 0` stage 100 clicks. In one dataset `load-commit`
    commits them; in a second the load stays open. Then `load s3://logs/late/ --idempotency-key KEY` loads two objects
    of 30 purchases each.
    """
    key = "2026-11-30"
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        clicks_path, problems = cluster.write_file("clicks.csv", format_csv("click", range(100))), []
        server.objects["late/0.csv"] = format_csv("purchase", range(30)).encode()
        server.objects["late/1.csv"] = format_csv("purchase", range(30, 60)).encode()
        for dataset in ["committed", "open"]:
            cluster.run_checked_command("load-begin", dataset, clicks_path, "--idempotency-key", key)
            cluster.run_checked_command("load-add", dataset, "--load", key, "--part", 0, clicks_path)
            if dataset == "committed":
                cluster.run_checked_command("load-commit", dataset, "--load", key, "--parts", 1)
            result = cluster.run_command("load", dataset, f"{BUCKET_URL}/late/", "--idempotency-key", key)
            if result.returncode != 0:
                continue
            query = {
                "type": "count",
                "events": {"event": "purchase"},
                "min_snapshot": json.loads(result.stdout)["sequence"],
            }
            purchase_count = sum(row["events"] for row in cluster.query(dataset, query)[1]["rows"])
            if purchase_count != 60:
                problems.append(
                    f"key of the {dataset} load: exit status 0, and {purchase_count} of 60 purchases are stored"
                )
        assert not problems, "; ".join(problems)


class SmallDiskCluster(Cluster):
    def list_data_directories(self):
        return [self.directory / "cluster" / f"node-{index}" for index in range(self.node_count)]

    def start(self):
        for directory in self.list_data_directories():
            directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
        super().start()

    def stop(self):
        super().stop()
        for directory in self.list_data_directories():
            subprocess.run(["umount", "--lazy", directory])


@pytest.mark.usefixtures("private_namespaces")
def test_s3_load_does_not_fill_disks():
    """An S3 load does not fill the disks.

    Steps: each node has 400 MiB free. Twelve CSV objects have 144 MB each, about a third of that, and are stored in a
    few megabytes. `userseq load ads s3://logs/ads/` runs with its default of four objects per node.
    """
    object_count = 12
    object_row_count = 140_000
    node_options = ["--allow-location", BUCKET_URL, "--memory-limit", "8GB"]
    with S3Server() as server, SmallDiskCluster(node_options=node_options, thread_count=4) as cluster:
        rows = "".join(f"u{index},2026-11-01T10:00:00Z,v,{'x' * 1000}\n" for index in range(object_row_count))
        content = f"user_id,timestamp,event_type,p\n{rows}".encode()
        server.objects.update({f"ads/{index}.csv": content for index in range(object_count)})
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"p": "string"}})[0] == 200
        outcome = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        assert outcome.returncode == 0, outcome.stderr.strip()
