# `RESET` and `DISCARD ALL` changed a connection's zone to UTC

**Found by** an independent model test of SQL.

**How it showed.** After a pool's reset, a connection from Tokyo counted days in UTC.

**Cause.** A reset restored the built-in defaults.

**Fix.** It restores the values of the startup message.

**Test.** `test_session_reset.py`.
