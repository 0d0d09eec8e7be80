"""An export without the key's columns adds nothing to its own dataset, also after a load by key has changed the ids."""

import pytest

from support.kafka_broker import count_events

ROW_COUNT = 10
PROPERTIES = ["auction_id=string", "cost=integer"]


def load_clicks(cluster, cost, event_id=""):
    rows = (f"user{index},2026-11-01T10:00:00Z,click,{event_id},a{index},{cost}\n" for index in range(ROW_COUNT))
    content = "user_id,timestamp,event_type,event_id,auction_id,cost\n" + "".join(rows)
    cluster.run_checked_command("load", "ads", cluster.write_file("clicks.csv", content))


def export_costs(cluster):
    assert count_events(cluster) == ROW_COUNT
    output_directory = cluster.directory / "export"
    cluster.run_checked_command("export", "ads", output_directory, "--columns", "cost", "--generated-ids")
    return output_directory


def check_event_count(cluster, result):
    assert result.returncode == 0 or "event_id" in result.stderr or "key" in result.stderr, result.stderr
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}")


OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="With append, ties with two event ids are distinct")


@pytest.mark.parametrize("command", ["load", "ingest"])
@pytest.mark.parametrize(
    ("has_trigger", "append"), [(True, False), (False, False), pytest.param(True, True, marks=OPEN_BUG)]
)
def test_export_adds_nothing_after_load_by_key_changes_event_ids(cluster, has_trigger, append, command):
    """Steps: export `cost` of clicks with the key and an `event_id`. Load the clicks from another file, and then the export.

    Trigger: that file has other event ids, which replace the stored ones.
    """
    cluster.run_checked_command(
        "dataset", "put", "ads", *PROPERTIES, "--key", "auction_id", f"--append={str(append).lower()}"
    )
    load_clicks(cluster, 1, "feed")
    output_directory = export_costs(cluster)
    load_clicks(cluster, 2, "billing" if has_trigger else "feed")
    check_event_count(cluster, cluster.run_command(command, "ads", output_directory))


@pytest.mark.parametrize("has_trigger", [True, False])
def test_export_adds_nothing_if_key_is_declared_after_its_upload(cluster, has_trigger):
    """Steps: with `append`, upload an export of `cost`. Load the clicks from another file by key, and commit the export.

    Trigger: the key is declared after the upload.
    """
    key_options = [] if has_trigger else ["--key", "auction_id"]
    cluster.run_checked_command("dataset", "put", "ads", *PROPERTIES, "--append", *key_options)
    load_clicks(cluster, 1)
    cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "costs")
    cluster.run_checked_command("load-add", "ads", export_costs(cluster), "--load", "costs", "--part", 0)
    cluster.run_checked_command("dataset", "put", "ads", "--key", "auction_id")
    load_clicks(cluster, 2)
    check_event_count(cluster, cluster.run_command("load-commit", "ads", "--load", "costs", "--parts", 1))
