"""A column of Python objects is stored with its values, or refused."""

import contextlib
from datetime import date, datetime
from uuid import UUID

import pandas as pd
import polars as pl
import pytest
import userseq

REFUSALS = (TypeError, ValueError, userseq.RequestError)


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("method_name", ["load", "ingest"])
def test_polars_frame_keeps_uuids(cluster, method_name, has_trigger):
    """The trigger is a `UUID` in place of its text, for which Polars infers the type `Object`."""
    user_ids = [UUID(int=7) if has_trigger else str(UUID(int=7)) for _ in range(3)]
    frame = pl.DataFrame({"user_id": user_ids, "timestamp": datetime(2026, 11, 1), "event_type": ["a", "b", "c"]})
    with userseq.Client(cluster.urls) as client, contextlib.suppress(*REFUSALS if has_trigger else ()):
        client.put_dataset("ads", {})
        getattr(client, method_name)("ads", frame)
        stored_ids = client.sql("SELECT DISTINCT user_id FROM ads")["user_id"].to_pylist()
        if stored_ids != [str(UUID(int=7))]:
            pytest.fail(f"users: expected only {UUID(int=7)}, actual {stored_ids}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_pandas_frame_keeps_times_after_date(cluster, has_trigger):
    """The trigger is a first part whose timestamps are dates, so that `concat` returns a column of objects."""
    days = [date(2026, 11, 1) if has_trigger else datetime(2026, 11, 1)]
    signups = pd.DataFrame({"user_id": "ana", "timestamp": days, "event_type": "signup"})
    clicks = pd.DataFrame({"user_id": "ana", "timestamp": [datetime(2026, 11, 2, 10, 30)], "event_type": "click"})
    with userseq.Client(cluster.urls) as client, contextlib.suppress(*REFUSALS if has_trigger else ()):
        client.load("ads", pd.concat([signups, clicks]))
        stored_time = client.sql("SELECT timestamp::text FROM ads WHERE event_type = 'click'")[0][0].as_py()
        if stored_time != "2026-11-02 10:30:00+00":
            pytest.fail(f"time of the click: expected 2026-11-02 10:30:00+00, actual {stored_time}")
