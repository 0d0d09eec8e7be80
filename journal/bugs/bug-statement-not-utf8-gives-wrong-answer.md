# A statement that was not UTF-8 gave a wrong answer

**Found by** a tester of the clients.

**How it showed.** From `psql` with WIN1252, `WHERE city = 'Köln'` counted 0 rows, without an error.

**Cause.** The protocol library replaces invalid bytes by U+FFFD.

**Fix.** The bytes of `Query` and `Parse` are checked before they are decoded, and refused with PostgreSQL's state 22021. Refusing U+FFFD afterwards would
forbid a search for damaged text, and refusing the startup parameter would lock out `psql` on Windows, also for ASCII.

**Test.** `test_client_encoding.py`.
