"""`ingest FILE` accepts distinct events if every row of the dataset and of the file has an `event_id`, as release 0.5.0 did."""

import pytest

from support.kafka_broker import count_events


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("is_file_first", [True, False])
def test_file_and_feed_with_ids_are_both_accepted(cluster, is_file_first, has_trigger):
    """Steps: a file and standard input each have two clicks of their own user. The trigger is a null key in one row of each."""
    cluster.run_checked_command("dataset", "put", "ads", "auction=string", "--key", "auction")
    for user_id, is_file in [("ana", is_file_first), ("ben", not is_file_first)]:
        content = (
            f"user_id,timestamp,event_type,event_id,auction\n{user_id},2026-11-01T10:00:00Z,click,e1,a1\n"
            f"{user_id},2026-11-01T10:05:00Z,click,e2,{'' if has_trigger else 'a2'}\n"
        )
        source = cluster.write_file("clicks.csv", content) if is_file else "-"
        result = cluster.run_command("ingest", "ads", source, input=content)
        if result.returncode != 0:
            assert user_id == "ben" and "rows without an event_id" in result.stderr, result.stderr
            pytest.fail(f"expected a commit, since every row has an event_id; actual {result.stderr!r}")
    assert count_events(cluster) == 4


@pytest.mark.parametrize("has_trigger", [True, False])
def test_rejected_row_is_added_with_corrected_option(cluster, has_trigger):
    """Steps: ingest a file with `--rejected-rows`, and again with an option that makes its second row valid.

    The trigger is that both runs name the file. Otherwise they read it from standard input.
    """
    cluster.run_checked_command("dataset", "put", "ads", "device=string")
    content = "user_id,device,timestamp,event_type,event_id\nana,d1,2026-11-01,click,e1\n,d2,2026-11-01,click,e2\n"
    arguments = ("ingest", "ads", cluster.write_file("clicks.csv", content) if has_trigger else "-")
    cluster.run_checked_command(*arguments, "--rejected-rows", cluster.directory / "rejected.json", input=content)
    assert count_events(cluster) == 1
    result = cluster.run_command(*arguments, "--user-id", "user_id,device", input=content)
    if "--allow-reread" in result.stderr:
        result = cluster.run_command(*arguments, "--user-id", "user_id,device", "--allow-reread", input=content)
        if "unexpected argument" in result.stderr:
            pytest.fail(f"expected a commit with or without the advised option, actual {result.stderr!r}")
    assert result.returncode == 0, result.stderr
    assert count_events(cluster) == 2
