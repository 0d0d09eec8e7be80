"""One reader's schedule does not make `Client.list_schedules` fail."""

import pytest
from userseq import Client

from support.harness import wait_until


@pytest.mark.parametrize("has_trigger", [True, False])
def test_schedule_with_longest_interval_is_listed(cluster, has_trigger):
    """Steps: save a schedule that runs once, with an interval that ends after the year 9999, or else in 27 years."""
    cluster.run_checked_command("dataset", "put", "ads")
    interval = "9999999d" if has_trigger else "9999d"
    result = cluster.run_command("schedule", "audience", "ads", "once", '{"type": "users"}', "--every", interval)
    if has_trigger and result.returncode != 0:
        return
    path = "/v1/datasets/ads/schedules"
    wait_until(lambda: cluster.request("GET", path)[1]["schedules"][0]["last_due_at"], 30, "the first run")
    try:
        Client(cluster.urls).list_schedules("ads")
    except ValueError as error:
        pytest.fail(f"expected a list of schedules, found {error!r}")
