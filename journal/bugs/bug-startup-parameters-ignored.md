# asyncpg's `server_settings` were ignored

**Found by** an independent model test of the clients.

**How it showed.** A connection with `snapshot` in its `server_settings` read the newest snapshot, without an error.

**Cause.** Of the startup parameters, only `timezone` and `options` were applied.

**Fix.** Every startup parameter that names a variable with an effect is applied.

**Test.** `sql/test_startup_parameters.py`.
