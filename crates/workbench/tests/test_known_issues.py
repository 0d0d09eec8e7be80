"""Known issues of the workbench. Each test states the expected behavior, and fails until that is implemented."""

import socket
import time

import pytest

from harness import Workbench


@pytest.mark.xfail(strict=False, reason="a request that is dropped while its load begins has no guard that aborts it")
def test_an_upload_that_is_cancelled_at_any_time_leaves_no_load(workbench: Workbench, dataset: str) -> None:
    address, body = workbench.url.removeprefix("http://"), "user_id,plan\na,free\n"
    host, port = address.split(":")
    for index in range(100):
        with socket.create_connection((host, int(port))) as connection:
            head = f"PUT /v1/datasets/{dataset}/tables/plans?key=user_id HTTP/1.1\r\nHost: {address}\r\n"
            connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(index * 0.0002)
        time.sleep(0.02)
    time.sleep(3)
    loads = workbench.page.request.get(f"{workbench.url}/v1/datasets/{dataset}/loads").json()["loads"]
    assert [load["state"] for load in loads if load["state"] not in ("committed", "aborted")] == []
