"""A token keeps its saved objects when an admin hands an object to its row filter."""

import pytest

from support.secured_cluster import SecuredCluster

PATH = "/v1/datasets/ads"
EVENTS = "user_id,timestamp,event_type,advertiser\nana,2026-11-01,click,acme\nben,2026-11-01,click,zenith\n"
REPORT = {"query": {"type": "count"}}
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the suffix of a handed name is not resolved")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_own_report_outlasts_handed_report(has_trigger):
    """Steps: a token with the new name of a property saves a report, and an admin hands another one to its filter.

    The trigger is that a token with the earlier name has saved a report before the rename.
    """
    with SecuredCluster(1) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        path = cluster.write_file("events.csv", EVENTS)
        cluster.run_checked_command("load", "ads", path, environment={"USERSEQ_TOKEN": admin_token})
        if has_trigger:
            earlier_token = cluster.create_token("former", "read", "--where", "advertiser=acme")
            cluster.send_checked(earlier_token, "PUT", f"{PATH}/reports/earlier", REPORT)
        cluster.send_checked(admin_token, "POST", f"{PATH}/renames", {"from": "advertiser", "to": "account"})
        token = cluster.create_token("reader", "read", "--where", "account=acme")
        cluster.send_checked(token, "PUT", f"{PATH}/reports/own", REPORT)
        link_path = cluster.send_checked(token, "POST", f"{PATH}/reports/own/link")["path"]
        cluster.send_checked(admin_token, "PUT", f"{PATH}/reports/handed@account=acme", REPORT)
        names = [report["name"] for report in cluster.send_checked(token, "GET", f"{PATH}/reports")["reports"]]
        revocation = cluster.send_with_token(token, "DELETE", f"{PATH}/reports/own/link")
        link_status = cluster.send_with_token(None, "GET", link_path)[0]
        if "own" not in names or link_status == 200:
            pytest.fail(f"expected the report 'own' and a revoked link; actual {names=}, {revocation=}, {link_status=}")
