"""An export does not silently replace a file that has other events."""

import pyarrow.parquet as pq
import pytest

from support.secured_cluster import SecuredCluster

EVENTS = "user_id,timestamp,event_type,advertiser\nana,2026-11-01,click,acme\nben,2026-11-01,click,zenith\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_export_with_other_row_filter_keeps_earlier_file(has_trigger):
    """Steps: export one snapshot to one directory for each of two advertisers, with the row filters of two tokens.

    Without the trigger, one token selects the advertisers with `--events`.
    """
    with SecuredCluster(1) as cluster:
        environment = {"USERSEQ_TOKEN": cluster.create_token("operator", "admin")}
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS), environment=environment)
        output_directory, exported_advertisers = cluster.directory / "export", []
        for advertiser in ["acme", "zenith"]:
            options = ["--events", f'{{"where": [{{"property": "advertiser", "op": "eq", "value": "{advertiser}"}}]}}']
            if has_trigger:
                token = cluster.create_token(advertiser, "read", "--where", f"advertiser={advertiser}")
                environment, options = {"USERSEQ_TOKEN": token}, []
            if (
                cluster.run_command("export", "ads", output_directory, *options, environment=environment).returncode
                == 0
            ):
                exported_advertisers.append(advertiser)
        advertisers = sorted(pq.read_table(output_directory)["advertiser"].to_pylist())
        if advertisers != exported_advertisers:
            pytest.fail(f"expected the events of {exported_advertisers}, found those of {advertisers}")
