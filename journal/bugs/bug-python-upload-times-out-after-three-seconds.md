# Python could not send a body for over three seconds

Found by an independent model test of the connectors. A load of 30 MB failed on a link of 4 MB/s.

**Cause.** urllib3 keeps the connect timeout on the socket while it sends, and that covers one whole `sendall`.

**Fix.** Bodies are written in chunks of 64 KiB, each with the request's timeout. Chunks under the connect timeout would
not do: the kernel wakes a writer only when much of its buffer is free.

**Cost.** A body of over 64 KiB waits `request_timeout`, not 3 s, for a connection to a host that drops packets.

**Test.** `test_an_upload_may_outlast_the_connect_timeout` in `python/tests/test_transport.py`.
