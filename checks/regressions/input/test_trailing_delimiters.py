"""One invalid row does not make the valid rows of its chunk invalid."""

import pytest

from support.harness import Cluster

HEADER = "user_id,timestamp,event_type,event_id,cost\n"
ROW_COUNT = 1000


@pytest.mark.parametrize("invalid_row", ["Total,,,,1000\n", HEADER], ids=["total", "repeated_header"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_invalid_row_does_not_reject_rows_with_trailing_delimiter(has_trigger, invalid_row):
    """Steps: load a file whose rows all end with a delimiter. Replace its day with the same rows, under
    `--rejected-rows`. With the trigger, the second file also has one invalid row without that delimiter.
    """
    rows = "".join(f"user-{index},2026-11-01T10:00:00Z,click,{index},1,\n" for index in range(ROW_COUNT))
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("first.csv", HEADER + rows))
        path = cluster.write_file("second.csv", HEADER + rows + (invalid_row if has_trigger else ""))
        options = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
        result = cluster.run_command("load", "ads", path, *options, "--rejected-rows", cluster.directory / "rejected")
        groups = cluster.query("ads", {"type": "count"})[1]["rows"]
        event_count = sum(group["events"] for group in groups)
        if (result.returncode, event_count) != (0, ROW_COUNT):
            pytest.fail(
                f"expected exit code 0 and {ROW_COUNT} events, actual {result.returncode} and {event_count}; "
                f"stderr: {result.stderr!r}"
            )
