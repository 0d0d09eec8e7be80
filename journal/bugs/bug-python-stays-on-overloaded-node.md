# Python stayed on an overloaded node

Found by an independent model test of the connectors. After a 429, `load` and `ingest(add_columns=True)` asked the same
node until they gave up.

**Cause.** Only a path that ended in `/events` moved on.

**Fix.** Every request moves on after the backoff, except a query, whose queue is the cluster's.

**Test.** `test_a_refused_upload_moves_to_the_next_node` in `python/tests/test_transport.py`.
