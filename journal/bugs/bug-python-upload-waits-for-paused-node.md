# A large Python upload waits the whole request timeout for a paused node

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the call takes 30 s.

**Cause:** `_ProbingConnection` (python/src/userseq/_transport.py) probes only in `getresponse`. A body that exceeds the socket
buffers blocks before that, in `send`.

**Fix:** `send` writes with the probe interval as the socket's timeout, and probes whenever no byte was accepted in it. The TLS
handshake of an upload had the same wait, since urllib3 has one timeout for connecting and writing. With several nodes it now has the
3 s of every other request.

**Tests:** `test_an_upload_leaves_a_paused_node_and_not_a_slow_one` and `test_the_handshake_of_an_upload_has_the_connect_timeout` in
`python/tests/test_transport.py`, and `checks/regressions/clients/python_upload_waits_for_paused_node.py`, which CI skips because it is timed.

**Cost:** one health check per half second in which a node reads nothing.
