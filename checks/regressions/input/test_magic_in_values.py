"""A value that repeats the magic number of a format does not make a valid file unreadable."""

import pyarrow as pa
import pytest

from support.harness import Cluster


@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_with_parquet_magic_in_value_can_be_restored(has_trigger):
    """Steps: send one live event whose campaign is the minimum of its column, take a backup, and restore it."""
    campaign = "PAR1PAR1" if has_trigger else "PAR1PAR2"
    with Cluster(1) as cluster:
        header = "user_id,timestamp,event_type,event_id,campaign\n"
        rows = "".join(f"user-{index},2026-11-01,click,1,spring\n" for index in range(100))
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", header + rows))
        path = cluster.write_file("live.csv", f"{header}ana,2026-11-02,click,1,{campaign}\n")
        cluster.run_checked_command("ingest", "ads", path)
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        result = cluster.run_command("restore", "restored", cluster.directory / "backup")
        if result.returncode != 0:
            pytest.fail(f"expected exit code 0, actual {result.returncode}: {result.stderr}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_arrow_file_with_magic_in_last_column_is_loaded(has_trigger):
    """Steps: load an Arrow file whose last two rows have the campaign `ARROW1`, or `ARROW2` without the trigger."""
    campaigns = ["ARROW1" if has_trigger else "ARROW2"] * 2
    columns = {"user_id": ["ana", "ben"], "timestamp": ["2026-11-01"] * 2, "event_type": ["click"] * 2}
    table = pa.table({**columns, "campaign": campaigns})
    with Cluster(1) as cluster:
        path = cluster.directory / "events.arrow"
        with pa.ipc.new_file(str(path), table.schema) as writer:
            writer.write_table(table)
        result = cluster.run_command("load", "ads", path)
        if result.returncode != 0:
            pytest.fail(f"expected exit code 0, actual {result.returncode}: {result.stderr}")
