"""A producer stores the text that a load stores for a `Decimal`, so the two copies of a keyed event are one."""

from decimal import Decimal

import pyarrow as pa
import pytest
from userseq import Client


@pytest.mark.parametrize("text", ["1.5", "1.50", "-0.100", "7.00", "100", "1E+3", "0E-9", "1.20E-7"])
def test_decimal_in_key_gives_one_event(cluster, text):
    """The trigger is an exponent, or a fraction that ends with a zero."""
    event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "bid", "price": Decimal(text)}
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {"price": "string"}, key="price")
        with client.create_producer("ads") as producer:
            producer.send(event)
        client.load("ads", pa.Table.from_pylist([event]))
        assert client.read_events("ads")["price"].to_pylist() == [f"{Decimal(text).normalize():f}"]
