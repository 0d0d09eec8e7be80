# A parameter between a date and a timestamp

**Found by** a tester, once. A comparison with PostgreSQL through psycopg reproduced it.

**How it shows.** `$1 BETWEEN day AND timestamp` with the string `2025-03-02 08:00` selects 5 rows, and 9 in PostgreSQL.

**Cause.** psycopg declares no type for a string. PostgreSQL gives such a parameter the type of its first use, here `date`, and so compares midnight with the timestamp.
We bound it as a quoted constant, which gets the type of each bound in turn.

**Fix.** Such a parameter gets the type of the lower bound. A string in JSON stays a quoted constant, since the Python client sends a `datetime` so, and would lose its time.

**Cost.** None. asyncpg is still told that this parameter is `text`, so it refuses a `date` unless the statement has a cast.

**Still open.** A parameter that is written twice is read in the type of each use. Its first use in PostgreSQL's order is known only after planning, so a fix would plan twice.

**Test.** `sql/test_untyped_parameters.py`.
