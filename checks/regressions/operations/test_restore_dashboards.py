"""A restore with the role `write` keeps the owners of dashboards."""

from support.secured_cluster import SecuredCluster

DASHBOARD_COUNT = 102


def test_a_writer_restores_more_dashboards_than_one_owner_may_save():
    with SecuredCluster(1) as cluster:
        writer_token = cluster.create_token("etl", "write")
        reader_tokens = [cluster.create_token(name, "read") for name in ("ana", "ben")]
        environment, backup_path = {"USERSEQ_TOKEN": writer_token}, cluster.directory / "backup"
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n1,2026-11-01,click\n")
        cluster.run_checked_command("load", "ads", events_path, environment=environment)
        cluster.send_checked(writer_token, "PUT", "/v1/datasets/ads/reports/all", {"query": {"type": "count"}})
        for index in range(DASHBOARD_COUNT):
            path = f"/v1/datasets/ads/dashboards/dashboard-{index}"
            cluster.send_checked(reader_tokens[index % 2], "PUT", path, {"reports": ["all"]})
        cluster.run_checked_command("backup", "ads", backup_path, environment=environment)

        cluster.run_checked_command("restore", "copy", backup_path, environment=environment)
        dashboards = cluster.send_checked(writer_token, "GET", "/v1/datasets/copy/dashboards")["dashboards"]
        assert len(dashboards) == DASHBOARD_COUNT
        assert {dashboard["owner"] for dashboard in dashboards} == {"ana", "ben"}
