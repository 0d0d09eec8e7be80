# Cut response headers were not retried

Found by an independent model test of the connectors. The client raised `JSONDecodeError` and tried no other node.

**Cause.** `http.client` takes the end of the stream as the end of the headers, and returns an empty body.

**Fix.** An empty body without `Content-Length: 0` is a connection failure.

**Test.** `test_a_response_that_ends_within_its_headers_fails_over` in `python/tests/test_transport.py`.
