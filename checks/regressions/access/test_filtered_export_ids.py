"""The export of a token with a row filter has the generated ids, so loading it again adds nothing."""

import pytest

from support.secured_cluster import SecuredCluster


@pytest.mark.parametrize("has_trigger", [True, False])
def test_daily_exports_count_each_event_once(has_trigger):
    """The trigger is the row filter, which every event passes. Each day's export is loaded into the dataset `copy`."""
    with SecuredCluster(1) as cluster:
        token = cluster.create_token("etl", "write")
        reader_token = cluster.create_token(
            "acme-ana", "read", *(["--where", "advertiser=acme"] if has_trigger else [])
        )
        environment = {"USERSEQ_TOKEN": token}
        for day in ["2026-11-01", "2026-11-02"]:
            path = cluster.write_file(f"{day}.csv", f"user_id,timestamp,event_type,advertiser\nana,{day},click,acme\n")
            cluster.run_checked_command("load", "ads", path, "--append", environment=environment)
            export_directory = cluster.directory / day
            cluster.run_checked_command("export", "ads", export_directory, environment={"USERSEQ_TOKEN": reader_token})
            cluster.run_checked_command("load", "copy", export_directory, environment=environment)
        [row] = cluster.send_checked(token, "POST", "/v1/datasets/copy/query", {"type": "count"})["rows"]
    if row["events"] != 2:
        pytest.fail(f"events of the copy: expected 2, actual {row['events']}")
