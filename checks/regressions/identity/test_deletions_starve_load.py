"""A load commits while small deletions of other events keep arriving."""

import time

import pytest

from support.harness import Cluster

DELETION_INTERVAL_SECONDS = 0.25
ROW_COUNT = 1_000_000
# About twenty times the duration of the load without deletions.
LOAD_TIMEOUT_SECONDS = 45


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_load_commits_beside_deletions_that_match_no_event(has_trigger):
    """Steps: load a file in which every row has an `event_id`, and load it again. Meanwhile delete by a property value
    that no event has, four times a second. Without the trigger, the deletions end before the file's times.
    """
    rows = "".join(
        f"{index % 50_000},{1_793_440_800 + index % 80_000},view,{index},{index % 100}\n" for index in range(ROW_COUNT)
    )
    with Cluster(3) as cluster:
        path = cluster.write_file("night.csv", "user_id,timestamp,event_type,event_id,campaign_id\n" + rows)
        cluster.run_checked_command("load", "ads", path)
        loader = cluster.spawn_process([cluster.binary_path, "load", "ads", path, "--url", cluster.urls[0]])
        deadline, deletion_count = time.monotonic() + LOAD_TIMEOUT_SECONDS, 0
        while loader.poll() is None and time.monotonic() < deadline:
            matcher = {"where": [{"property": "campaign_id", "op": "eq", "value": 1000 + deletion_count}]}
            deletion = {"events": matcher, **({} if has_trigger else {"from": "2026-01-01", "to": "2026-02-01"})}
            status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", deletion)
            assert status == 200, reply
            deletion_count += 1
            time.sleep(DELETION_INTERVAL_SECONDS)
        has_ended = loader.poll() is not None
        assert loader.wait(120) == 0
        if not has_ended:
            pytest.fail(
                f"expected a commit within {LOAD_TIMEOUT_SECONDS} s; actual: only after the last of {deletion_count} "
                "deletions"
            )
