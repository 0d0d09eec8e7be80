"""A row with the generated id of a stored event adds nothing, also if only one of the two has the declared key."""

import pytest
from userseq import Client, RequestError

from support.kafka_broker import count_events

CLICKS = "".join(f"user{index},2026-11-01T10:00:00Z,click,{index},1\n" for index in range(100))
# A purchase has no key, so the dataset declares both a key and `append`, as docs/identity.md recommends.
FILE_CONTENT = "user_id,timestamp,event_type,auction_id,cost\n" + CLICKS + "user1,2026-11-01T11:00:00Z,purchase,,5\n"
ROW_COUNT = 101


def check_event_count(cluster, description):
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events after {description}, found {event_count}")


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("client_name", ["command_line", "python"])
def test_export_of_some_columns_with_generated_ids_adds_nothing(cluster, client_name, has_trigger):
    """Steps: export the column `cost` with generated ids, as for a correction, and load the export again.

    The trigger is that the dataset has a key, whose column the export lacks.
    """
    key_options = ["--key", "auction_id"] if has_trigger else []
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", FILE_CONTENT), "--append", *key_options)
    assert count_events(cluster) == ROW_COUNT
    if client_name == "python":
        with Client(cluster.urls) as client:
            try:
                client.load("ads", client.read_events("ads", columns=["cost"], generated_ids=True))
            except RequestError as error:
                assert has_trigger and "include the columns of the dataset's key" in str(error), error
                frame = client.read_events("ads", columns=["auction_id", "cost"], generated_ids=True)
                assert client.load("ads", frame).replaced_count == ROW_COUNT
    else:
        output_directory = cluster.directory / "export"
        cluster.run_checked_command("export", "ads", output_directory, "--columns", "cost", "--generated-ids")
        cluster.run_command("load", "ads", output_directory)
    check_event_count(cluster, "loading an export with _generated_id")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_same_file_with_added_key_column_adds_nothing(cluster, has_trigger):
    """Steps: load a file without its column `auction_id`, and then the same file with `--add-columns`.

    The trigger is that the second load declares that column as the key.
    """
    path = cluster.write_file("events.csv", FILE_CONTENT)
    cluster.run_checked_command("load", "ads", path, "--append", "--rename", "auction_id=")
    assert count_events(cluster) == ROW_COUNT
    cluster.run_command("load", "ads", path, "--add-columns", *(["--key", "auction_id"] if has_trigger else []))
    check_event_count(cluster, "loading the same file again")


def test_export_without_key_adds_nothing_after_load_by_key(cluster):
    """Steps: export the column `cost` with generated ids. Load another file of the clicks, which changes those ids, and then
    the export.
    """
    path, output_directory = cluster.write_file("events.csv", FILE_CONTENT), cluster.directory / "export"
    cluster.run_checked_command("load", "ads", path, "--append", "--key", "auction_id")
    cluster.run_checked_command("export", "ads", output_directory, "--columns", "cost", "--generated-ids")
    clicks_path = cluster.write_file("clicks.csv", FILE_CONTENT.splitlines(keepends=True)[0] + CLICKS)
    cluster.run_checked_command("load", "ads", clicks_path)
    result = cluster.run_command("load", "ads", output_directory)
    check_event_count(cluster, "loading an older export")
    assert "include the columns of the dataset's key" in result.stderr, result.stderr
    cluster.run_checked_command("load", "ads", output_directory, "--rename", "_generated_id=")
    assert count_events(cluster) == 2 * ROW_COUNT


def test_export_of_keyless_type_is_added_beside_its_ties(cluster):
    """The export lacks the key's column, but no purchase has the key. With `append`, one of another source is another event."""
    cluster.run_checked_command(
        "load", "ads", cluster.write_file("events.csv", FILE_CONTENT), "--append", "--key", "auction_id"
    )
    content = "user_id,timestamp,event_type,_generated_id\nuser1,2026-11-01T11:00:00Z,purchase,8000000000000001-0\n"
    cluster.run_checked_command("load", "ads", cluster.write_file("export.csv", content))
    assert count_events(cluster) == ROW_COUNT + 1
