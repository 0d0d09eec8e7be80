# A large Python upload waits the whole request timeout for a paused node

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the call takes 30 s.

**Cause:** `_ProbingConnection` (python/src/userseq/_transport.py) probes only in `getresponse`. A body that exceeds the socket
buffers blocks before that, in `send`.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/clients/python_upload_waits_for_paused_node.py`, which is expected to fail.
