"""Truncated data fails a load with `--rejected-rows` too, as loading.md says."""

import gzip
import json

import pytest

from support.kafka_broker import count_events

ROW_COUNT = 1000
REPLACEMENT_OPTIONS = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
EVENTS = [{"user_id": f"user{index}", "timestamp": "2026-11-01", "event_type": "click"} for index in range(ROW_COUNT)]
CONTENTS = {
    "csv": "user_id,timestamp,event_type\n" + "".join(",".join(event.values()) + "\n" for event in EVENTS),
    "ndjson": "".join(json.dumps(event) + "\n" for event in EVENTS),
}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("extension", CONTENTS)
def test_file_that_ends_within_row_replaces_nothing(cluster, extension, has_trigger):
    """Steps: replace a stored day by a file that ends within the id of its 101st row, with no line end.

    Without the trigger, the truncated file is compressed.
    """
    content = CONTENTS[extension].encode()
    cluster.run_checked_command("load", "ads", cluster.write_file(f"stored.{extension}", content))
    truncated_content = content[: content.index(b"user100") + 5] if has_trigger else gzip.compress(content)[:500]
    path = cluster.write_file(f"nightly.{extension}", truncated_content)
    rejected_path = cluster.directory / "rejected.ndjson"
    result = cluster.run_command("load", "ads", path, "--rejected-rows", rejected_path, *REPLACEMENT_OPTIONS)
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected an error and {ROW_COUNT} events, found {event_count}; stderr {result.stderr!r}")
