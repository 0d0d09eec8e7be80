"""An export of some columns can be loaded into a new dataset."""

import pytest

from support.harness import Cluster

HEADER = "user_id,timestamp,event_type,event_id,campaign,signup_day\n"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_export_without_a_property_creates_dataset(has_trigger):
    """Steps: load a CSV file, export only the property `campaign`, and load that export under a new name. With the
    trigger, the omitted property has dates, for which the first load has stored `date_labels`.
    """
    with Cluster(1) as cluster:
        row = f"ana,2026-11-01T10:00:00Z,click,1,spring,{'13/03/2026' if has_trigger else 'monday'}\n"
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", HEADER + row))
        cluster.run_checked_command("export", "ads", cluster.directory / "export", "--columns", "campaign")
        load = cluster.run_command("load", "copy", cluster.directory / "export")
        if load.returncode != 0:
            pytest.fail(f"expected exit code 0, actual {load.returncode}: {load.stderr}")
