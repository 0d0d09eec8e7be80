"""The cost of applying a live epoch must not depend on the number of stored ties of its rows."""

import time

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster

STORED_EVENT_COUNT = 8_000_000
DAY_SECONDS = 1_790_035_200
FEED_SECONDS = 40
MAX_VISIBILITY_SECONDS = 15
CSV_HEADERS = {"Content-Type": "text/csv"}


def write_bot_events(path, has_ties):
    rows = numpy.arange(STORED_EVENT_COUNT)
    codes = numpy.zeros(STORED_EVENT_COUNT, "int32")
    timestamps = DAY_SECONDS * 1_000_000 + rows * (0 if has_ties else 1000)
    table = pyarrow.table(
        {
            "user_id": pyarrow.DictionaryArray.from_arrays(codes, ["bot"]),
            "timestamp": pyarrow.array(timestamps, pyarrow.timestamp("us", "UTC")),
            "event_type": pyarrow.DictionaryArray.from_arrays(codes, ["click"]),
            "auction_id": rows,
        }
    )
    pyarrow.parquet.write_table(table, path)


def send_batch(cluster, dataset_name, body):
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, CSV_HEADERS)
    assert status == 200, reply
    return reply["sequence"]


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_two_tied_events_per_second_do_not_delay_other_dataset(has_trigger):
    """Two live events per second of a bot do not delay the visibility of another dataset.

    Steps: one node, and a dataset with the declared key `auction_id`. Load 8 million events of one bot, whose timestamps
    are one date (the trigger) or distinct. For 40 s send one more event of the bot with that date every 0.5 s.
    Then send one event to another dataset, and measure the time until it is visible.
    """
    with Cluster(1, node_options=["--memory-limit", "2GB"]) as cluster:
        write_bot_events(cluster.directory / "bot.parquet", has_ties=has_trigger)
        cluster.run_checked_command(
            "load", "ads", cluster.directory / "bot.parquet", "--key", "auction_id", timeout=300
        )
        assert cluster.request("PUT", "/v1/datasets/other", {})[0] == 200
        for index in range(2 * FEED_SECONDS):
            row = f"bot,{DAY_SECONDS},click,{STORED_EVENT_COUNT + index}\n"
            send_batch(cluster, "ads", "user_id,timestamp,event_type,auction_id\n" + row)
            time.sleep(0.5)
        sequence = send_batch(cluster, "other", f"user_id,timestamp,event_type,event_id\nana,{DAY_SECONDS},click,1\n")
        start_time = time.monotonic()
        status, answer = cluster.query(
            "other", {"type": "count", "min_snapshot": sequence, "timeout": "45s"}, timeout=60
        )
        visibility_seconds = time.monotonic() - start_time
        print(f"status {status} after {visibility_seconds:.1f} s")
        if status != 200 or visibility_seconds > MAX_VISIBILITY_SECONDS:
            pytest.fail(
                f"expected the event of the other dataset within {MAX_VISIBILITY_SECONDS} s after {2 * FEED_SECONDS} "
                f"events of the bot, got status {status} after {visibility_seconds:.0f} s: {answer.get('error', '')}"
            )
