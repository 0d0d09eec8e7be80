"""A token keeps its saved objects when an admin hands an object to its row filter."""

import pytest

from support.secured_cluster import SecuredCluster

PATH = "/v1/datasets/ads"
EVENTS = "user_id,timestamp,event_type,advertiser\nana,2026-11-01,click,acme\nben,2026-11-01,click,zenith\n"
REPORT = {"query": {"type": "count"}}


@pytest.mark.parametrize("has_trigger", [True, False])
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


@pytest.mark.parametrize(("own_name", "handed_name"), [("advertiser", "account"), ("account", "advertiser")])
def test_tokens_of_both_spellings_see_all_handed_objects(own_name, handed_name):
    with SecuredCluster(1) as cluster:
        admin_token, suffix = cluster.create_token("operator", "admin"), f"@{handed_name}=acme"
        environment = {"USERSEQ_TOKEN": admin_token}
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS), environment=environment)
        cluster.send_checked(admin_token, "POST", f"{PATH}/renames", {"from": "advertiser", "to": "account"})
        tokens = [cluster.create_token("reader", "read", "--where", f"{name}=acme") for name in (own_name, handed_name)]
        cluster.send_checked(tokens[0], "PUT", f"{PATH}/reports/own", REPORT)
        cluster.send_checked(admin_token, "PUT", f"{PATH}/reports/handed{suffix}", REPORT)
        cluster.send_checked(admin_token, "PUT", f"{PATH}/dashboards/board{suffix}", {"reports": ["handed", "own"]})
        table_path = cluster.write_file("plan.csv", "amount\n7\n")
        cluster.run_checked_command("table", "put", "ads", f"plan{suffix}", table_path, environment=environment)
        sql = f'CREATE VIEW "total{suffix}" AS SELECT amount FROM plan'
        cluster.send_checked(admin_token, "POST", "/v1/sql", {"sql": sql})
        for token in tokens:
            reports = cluster.send_checked(token, "GET", f"{PATH}/dashboards/board")["reports"]
            assert [report["name"] for report in reports] == ["handed", "own"]
            assert cluster.send_checked(token, "POST", "/v1/sql", {"sql": "SELECT * FROM total"})["rows"] == [[7]]
        cluster.send_checked(admin_token, "POST", "/v1/sql", {"sql": f'DROP VIEW "total{suffix}"'})
        for path in ["dashboards/board", "reports/handed", "tables/plan"]:
            cluster.send_checked(admin_token, "DELETE", f"{PATH}/{path}{suffix}")
        reports = cluster.send_checked(admin_token, "GET", f"{PATH}/reports")["reports"]
        assert [report["name"] for report in reports] == [f"own@{own_name}=acme"]
