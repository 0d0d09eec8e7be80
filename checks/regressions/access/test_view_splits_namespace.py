"""The tokens of one row filter keep sharing a view after a rename, in a cluster with one dataset."""

import pytest

from support.secured_cluster import SecuredCluster

PATH = "/v1/datasets/ads"
EVENTS = "user_id,timestamp,event_type,advertiser\nana,2026-11-01,click,acme\nben,2026-11-01,click,zenith\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_view_outlasts_saved_report(has_trigger):
    """Steps: a token creates a view, and its filter's property is renamed. A token with the new name reads that view.

    The trigger is that it saves a report in between.
    """
    with SecuredCluster(1) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        path = cluster.write_file("events.csv", EVENTS)
        cluster.run_checked_command("load", "ads", path, environment={"USERSEQ_TOKEN": admin_token})
        earlier_token = cluster.create_token("reader", "read", "--where", "advertiser=acme")
        cluster.send_checked(
            earlier_token, "POST", "/v1/sql", {"sql": "CREATE VIEW clickers AS SELECT user_id FROM ads"}
        )
        cluster.send_checked(admin_token, "POST", f"{PATH}/renames", {"from": "advertiser", "to": "account"})
        token, statement = (
            cluster.create_token("reader", "read", "--where", "account=acme"),
            {"sql": "SELECT * FROM clickers"},
        )
        assert cluster.send_checked(token, "POST", "/v1/sql", statement)["rows"] == [["ana"]]
        if has_trigger:
            cluster.send_checked(token, "PUT", f"{PATH}/reports/total", {"query": {"type": "count"}})
        status, reply = cluster.send_with_token(token, "POST", "/v1/sql", statement)
        if status != 200:
            pytest.fail(f"expected the rows of the view, actual {status} {reply}")
