"""The tokens of one advertiser share their saved objects, whichever name of the filter's property they have."""

import pytest

from support.secured_cluster import SecuredCluster

PATH = "/v1/datasets/ads"
EVENTS = "user_id,timestamp,event_type,advertiser\nana,2026-11-01,click,acme\nben,2026-11-01,click,zenith\n"


@pytest.mark.parametrize("names", [("advertiser", "account"), ("account", "advertiser")], ids="-".join)
def test_saved_objects_follow_renamed_filter_property(names):
    with SecuredCluster(1) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        path = cluster.write_file("events.csv", EVENTS)
        for dataset_name in ["ads", "unrenamed"]:
            cluster.run_checked_command("load", dataset_name, path, environment={"USERSEQ_TOKEN": admin_token})
        cluster.send_checked(admin_token, "POST", f"{PATH}/renames", {"from": "advertiser", "to": "account"})
        saving_token, reading_token, other_token = (
            cluster.create_token("reader", "read", "--dataset", "ads", "--where", term)
            for term in [f"{names[0]}=acme", f"{names[1]}=acme", f"{names[1]}=zenith"]
        )
        cluster.send_checked(saving_token, "PUT", f"{PATH}/reports/total", {"query": {"type": "count"}})
        arguments = ["audience", "save", "ads", "clickers", '{"type": "users"}']
        cluster.run_checked_command(*arguments, environment={"USERSEQ_TOKEN": saving_token})

        assert cluster.send_checked(reading_token, "GET", f"{PATH}/reports/total/result")["rows"][0]["events"] == 1
        [dataset] = cluster.send_checked(reading_token, "GET", "/v1/datasets")["datasets"]
        assert [table["name"] for table in dataset["tables"]] == ["clickers"]
        statement = {"sql": "SELECT user_id FROM clickers"}
        assert cluster.send_checked(reading_token, "POST", "/v1/sql", statement)["rows"] == [["ana"]]
        assert cluster.send_checked(other_token, "GET", f"{PATH}/reports")["reports"] == []

        # The earlier name opens no dataset that only it can read.
        token = cluster.create_token("reader", "read", "--where", "account=acme")
        assert cluster.send_checked(token, "POST", "/v1/sql", statement)["rows"] == [["ana"]]
        assert cluster.send_with_token(token, "POST", "/v1/sql", {"sql": "SELECT * FROM unrenamed"})[0] in (400, 403)
