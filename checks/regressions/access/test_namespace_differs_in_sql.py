"""A token reads in SQL the audience that it has saved, also after a rename of its filter's property."""

import pytest

from support.secured_cluster import SecuredCluster

EVENTS = "user_id,timestamp,event_type,advertiser\nana,2026-11-01,click,acme\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_token_reads_own_audiences_in_sql(has_trigger):
    """Steps: rename the filter's property in two datasets. A token with the new name saves an audience in each.

    Trigger: a token with the old name has a report in only one of them. Without it, it has one in each.
    """
    dataset_names = ["ads", "shop"]
    with SecuredCluster(1) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        old_token, new_token = (
            cluster.create_token("reader", "read", "--where", f"{name}=acme") for name in ["advertiser", "account"]
        )
        path = cluster.write_file("events.csv", EVENTS)
        for name in dataset_names:
            cluster.run_checked_command("load", name, path, environment={"USERSEQ_TOKEN": admin_token})
            if name == "ads" or not has_trigger:
                report = {"query": {"type": "count"}}
                cluster.send_checked(old_token, "PUT", f"/v1/datasets/{name}/reports/total", report)
            rename = {"from": "advertiser", "to": "account"}
            cluster.send_checked(admin_token, "POST", f"/v1/datasets/{name}/renames", rename)
        for name in dataset_names:
            arguments = ["audience", "save", name, f"{name}_users", '{"type": "users"}']
            cluster.run_checked_command(*arguments, environment={"USERSEQ_TOKEN": new_token})
        for name in dataset_names:
            statement = {"sql": f"SELECT user_id FROM {name}_users"}
            status, reply = cluster.send_with_token(new_token, "POST", "/v1/sql", statement)
            if status != 200:
                pytest.fail(f"the token cannot read its own audience {name}_users: {status} {reply}")
