# Python waited for a paused node

**Found by** a model test of the promises on nine machines. A query waited until the node woke or its timeouts passed.

**Cause.** A silent node looks like a slow query.

**Fix.** While no response has begun, the client probes the node twice a second. It leaves one that fails a probe of 2 s
which another node passes. On a new TLS connection, session tickets can look like the start of a response; then only the
timeout applies.

**Cost.** One health request per half second of a slow request, with several URLs.

**Test.** `test_a_paused_node_is_left_before_the_timeout_and_a_slow_one_is_not` in `python/tests/test_transport.py`.
