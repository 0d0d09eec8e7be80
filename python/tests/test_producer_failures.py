"""A producer names every event that it did not store, with several threads, at exit and after a fork."""

import math
import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from userseq import Client, Count, DeliveryError, Producer

CLICK = {"user_id": 7, "timestamp": "2024-03-01", "event_type": "click"}


def fail_batch(body: bytes) -> int:
    raise ConnectionError


def list_failed_ids(producer: Producer) -> list[str]:
    with pytest.raises(DeliveryError) as raised:
        producer.flush()
    return [event["event_id"] for event in raised.value.events]


def test_each_sender_learns_of_its_failed_event() -> None:
    with Producer(fail_batch, batch_size=10, linger_seconds=3600) as producer, ThreadPoolExecutor(1) as other_thread:
        producer.send(CLICK | {"event_id": "a"})
        other_thread.submit(producer.send, CLICK | {"event_id": "b"}).result()
        assert list_failed_ids(producer) == ["a", "b"]
        assert other_thread.submit(list_failed_ids, producer).result() == ["b"]


def test_an_error_at_the_end_of_a_block_keeps_the_events_of_the_earlier_error() -> None:
    second_batch_queued, first_error_raised = threading.Event(), threading.Event()

    def commit_batch(body: bytes) -> int:
        (second_batch_queued if b'"first"' in body else first_error_raised).wait()
        raise ConnectionError

    def send_events() -> None:
        with Producer(commit_batch, batch_size=1, linger_seconds=0) as producer:
            producer.send(CLICK | {"event_id": "first"})
            producer.send(CLICK | {"event_id": "second"})
            second_batch_queued.set()
            try:
                producer.send(CLICK | {"event_id": "third"})
            finally:
                first_error_raised.set()

    with pytest.raises(DeliveryError) as raised:
        send_events()
    assert sorted(event["event_id"] for event in raised.value.events) == ["first", "second", "third"]


def test_a_forked_child_flushes_its_own_producer_and_cannot_use_an_inherited_one(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {})
    with client.create_producer(dataset) as inherited_producer:

        def send_events() -> None:
            with pytest.raises(RuntimeError, match="after a fork"):
                inherited_producer.send(CLICK)
            client.create_producer(dataset, linger_seconds=3600).send(CLICK)

        child = multiprocessing.get_context("fork").Process(target=send_events)
        child.start()
        child.join()
        inherited_producer.send(CLICK)
        sequence = inherited_producer.flush()
    assert child.exitcode == 0
    assert client.query(dataset, Count(min_snapshot=sequence)).rows[0]["events"] == 2


def test_a_child_closes_its_producer_after_its_threads_have_ended(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {})

    def send_after_main_thread(producer: Producer) -> None:
        threading.main_thread().join()
        producer.send(CLICK)

    def start_senders() -> None:
        for _ in range(2):
            producer = client.create_producer(dataset, linger_seconds=math.inf)
            producer.send(CLICK)
            threading.Thread(target=send_after_main_thread, args=[producer]).start()

    child = multiprocessing.get_context("fork").Process(target=start_senders)
    child.start()
    child.join()
    client.ingest(dataset, pa.Table.from_pylist([CLICK]))
    assert client.query(dataset, Count()).rows[0]["events"] == 5
