"""Schedules have one effect for each due time, whichever nodes fail."""

import itertools
import json
import signal
import threading
from datetime import datetime

from support.harness import Cluster, wait_until
from support.s3_server import BUCKET_URL, S3Server

EVENTS = "user_id,timestamp,event_type\n1,2026-11-01,click\n2,2026-11-01,click\n2,2026-11-02,purchase\n"
REPORT = json.dumps({"type": "count", "events": {"event": "click"}})
TIMEOUT_SECONDS = 120


def save_report(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))
    cluster.run_checked_command("report", "save", "ads", "sales", REPORT, "--define", "type=/events/event")


def get_schedules(cluster, index=0):
    status, body = cluster.request("GET", "/v1/datasets/ads/schedules", index=index)
    return {schedule["name"]: schedule for schedule in body["schedules"]} if status == 200 else {}


def test_each_due_time_has_one_file_although_each_node_is_paused_or_killed():
    """Each due time has one file, which is never replaced.

    Steps: a report is written and an audience is saved every 3 s. Each of three nodes in turn is paused or killed until
    the others have finished a later due time of both, and then returns.
    """
    with S3Server() as server, Cluster(node_options=["--allow-output", f"ads={BUCKET_URL}/out"]) as cluster:
        conditions = set()
        server.intercept_request = lambda handler: conditions.add(handler.headers.get("If-None-Match"))
        save_report(cluster)
        arguments = ["ads", "file", "sales", f"{BUCKET_URL}/out/", "--every", "3s", "--param", "type=purchase"]
        cluster.run_checked_command("schedule", "report", *arguments)
        cluster.run_checked_command("schedule", "audience", "ads", "all", '{"type": "users"}', "--every", "3s")

        def wait_for_runs(index):
            start_time = datetime.now().astimezone()

            def have_finished():
                schedules = get_schedules(cluster, index).values()
                assert not any(schedule["last_error"] for schedule in schedules), schedules
                due_times = [schedule["last_due_at"] for schedule in schedules]
                return due_times and all(time and datetime.fromisoformat(time) > start_time for time in due_times)

            wait_until(have_finished, TIMEOUT_SECONDS, "both schedules have finished a later due time")

        for index in [0, 1]:
            cluster.signal_node(index, signal.SIGSTOP)
            wait_for_runs(2)
            cluster.signal_node(index, signal.SIGCONT)
            wait_for_runs(index)
        cluster.kill_nodes(2)
        wait_for_runs(0)

        objects = dict(server.objects)
        due_times = sorted(datetime.strptime(key, "out/ads/file/%Y-%m-%dT%H%M%S%z.csv") for key in objects)
        assert due_times[0] == datetime.fromisoformat(get_schedules(cluster)["file"]["definition"]["start"])
        assert {(later - earlier).total_seconds() for earlier, later in itertools.pairwise(due_times)} == {3}
        assert all(content.startswith(b"events,users,snapshot\n1,1,") for content in objects.values())
        assert conditions == {"*"}


def test_a_failed_upload_is_repeated_and_a_refused_one_is_reported():
    """A run outlasts an outage of S3, and no location for loads takes a file.

    Steps: S3 stores the first upload but answers 503, and then refuses the uploads of a second schedule.
    """
    node_options = ["--allow-output", f"{BUCKET_URL}/out", "--allow-location", f"{BUCKET_URL}/in"]
    with S3Server() as server, Cluster(1, node_options=node_options) as cluster:
        first_upload = threading.Event()

        def fail_upload(handler):
            if "/denied/" in handler.key:
                handler.send_reply(403, b"<Error><Code>AccessDenied</Code></Error>")
            elif not first_upload.is_set():
                first_upload.set()
                server.objects[handler.key] = b"first"
                handler.send_reply(503)
            else:
                return False
            return True

        server.intercept_request = fail_upload
        save_report(cluster)
        for location in ["in", "out/../in", "output"]:
            arguments = ["ads", "other", "sales", f"{BUCKET_URL}/{location}", "--every", "1d"]
            assert cluster.run_command("schedule", "report", *arguments).returncode != 0
        for name in ["daily", "denied"]:
            cluster.run_checked_command(
                "schedule", "report", "ads", name, "sales", f"{BUCKET_URL}/out", "--every", "1d"
            )
            wait_until(lambda name=name: get_schedules(cluster)[name]["last_due_at"], TIMEOUT_SECONDS, "the run ends")
        schedules = get_schedules(cluster)
        assert schedules["daily"]["last_error"] is None and "cannot write" in schedules["denied"]["last_error"]
        assert list(server.objects.values()) == [b"first"]
