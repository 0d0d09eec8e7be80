"""A frame that is loaded again with another `date_order` is refused, wherever its slices end."""

import numpy as np
import pyarrow as pa
import pytest
from userseq import Client, RequestError

from support.harness import Cluster

ROW_COUNT = 500_000
USER_COUNT = 1000


def build_frame():
    indexes = np.arange(ROW_COUNT, dtype="int32")
    user_ids = pa.DictionaryArray.from_arrays(indexes % USER_COUNT, [f"{index:x>400}" for index in range(USER_COUNT)])
    return pa.table({"user_id": user_ids, "timestamp": ["03/04/2026"] * ROW_COUNT, "event_type": ["view"] * ROW_COUNT})


def check_reread_is_refused(client, frame):
    try:
        commit = client.load("ads", frame, date_order="mdy")
    except RequestError as error:
        assert error.code == "ambiguous_identity", error
    else:
        pytest.fail(f"expected ambiguous_identity, actual {commit}")


@pytest.mark.extended
@pytest.mark.parametrize("memory_limit", ["4GB", "512MB"])
def test_reread_is_refused_after_restart(memory_limit):
    """The trigger is a higher `--memory-limit`, under which the client no longer halves the slice."""
    frame = build_frame()
    with Cluster(1, node_options=["--memory-limit", "512MB"]) as cluster, Client(cluster.urls) as client:
        client.load("ads", frame, date_order="dmy")
        cluster.stop()
        cluster.node_options = ["--memory-limit", memory_limit]
        cluster.start()
        check_reread_is_refused(client, frame)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_reread_is_refused_in_other_encoding(cluster, has_trigger):
    """The trigger is a decoded dictionary, which has the same fingerprint and needs more slices."""
    frame = build_frame().slice(0, 100_000)
    with Client(cluster.urls) as client:
        client.load("ads", frame, date_order="dmy")
        if has_trigger:
            frame = frame.set_column(0, "user_id", frame["user_id"].cast(pa.string()))
        check_reread_is_refused(client, frame)


def test_unchanged_reading_adds_nothing_in_other_slices(cluster):
    frame = build_frame().slice(0, 100_000)
    with Client(cluster.urls) as client:
        client.load("ads", frame, date_order="dmy")
        frame = frame.set_column(0, "user_id", frame["user_id"].cast(pa.string()))
        assert client.load("ads", frame, date_order="dmy").inserted_count == 0
