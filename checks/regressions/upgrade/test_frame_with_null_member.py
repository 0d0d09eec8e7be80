"""A frame that release 0.5.0 has loaded adds nothing when it is loaded again after the upgrade."""

import polars as pl
import pyarrow as pa
import pytest
import userseq

from support.harness import Cluster, get_binary_path


def cast_whole_table(frame):
    """Convert `frame` as the client of release 0.5.0 does."""
    table = pa.RecordBatchReader.from_stream(frame).read_all()
    return table.cast(pa.schema(map(userseq._frames._replace_view_types, table.schema)))


@pytest.mark.slow
@pytest.mark.releases
@pytest.mark.parametrize("coupon", [None, 1])
def test_frame_counts_once_after_upgrade(coupon):
    """The trigger is a struct with a member of the type Null, beside a text member that has nulls."""
    contexts = [{"campaign": campaign, "coupon": coupon} for campaign in [None, "spring", "spring", None, "spring"]]
    frame = pl.DataFrame(
        {"user_id": list("abcde"), "timestamp": ["2026-11-01"] * 5, "event_type": ["click"] * 5, "context": contexts}
    )
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        with userseq.Client(cluster.urls) as client:
            client.load("ads", cast_whole_table(frame))
        cluster.declare_append("ads")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        with userseq.Client(cluster.urls) as client:
            sequence = client.load("ads", frame).sequence
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["rows"][0]["events"]
    if event_count != 5:
        pytest.fail(f"events: expected 5, actual {event_count}")
