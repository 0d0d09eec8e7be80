"""Uploads that wait for memory do not stop the upload on their HTTP/2 connection that has it."""

import pytest

from support.secured_cluster import SecuredCluster

EVENT_COUNT = 40_000_000


@pytest.mark.slow
def test_load_with_many_threads_finishes_under_small_limit():
    """Steps: over TLS, send 24 slices at a time to a node whose upload budget holds about one."""
    with SecuredCluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        events_directory, token = cluster.directory / "events", cluster.create_token("etl", "write")
        cluster.run_checked_command("generate", events_directory, "--events", EVENT_COUNT)
        options = ["--threads", 24, "--retry-timeout", "1s"]
        cluster.run_checked_command(
            "load", "ads", events_directory, *options, environment={"USERSEQ_TOKEN": token}, timeout=900
        )
        answer = cluster.send_checked(token, "POST", "/v1/datasets/ads/query", {"type": "count"})
        assert answer["rows"][0]["events"] == EVENT_COUNT
