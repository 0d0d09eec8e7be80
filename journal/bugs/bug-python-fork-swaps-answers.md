# Forked workers got each other's answers

Found by an independent model test of the connectors. A client that had been used before a fork returned the counts of
other processes' queries.

**Cause.** The children shared the parent's connections.

**Fix.** There is one connection pool per process id. The inherited pool is left untouched, since another thread may
have held its lock at the fork.

**Test.** `test_a_forked_child_opens_its_own_connection` in `python/tests/test_transport.py`.
