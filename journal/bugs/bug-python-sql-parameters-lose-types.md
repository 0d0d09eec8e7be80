# Python's `sql` changed its parameters

**Found by** an independent model test of the clients.

**How it showed.** `1999 / Decimal(100)` gave 19. `("ana")` bound the letter `a`. An instant in Tokyo's zone selected other rows than the same instant in UTC.

**Cause.** Over HTTP a parameter is read like a constant of the same spelling: digits alone are an integer, and a quoted time loses its offset beside a `timestamp`. `list()` split a string.

**Fix.** A whole `Decimal` is sent with an exponent, and an aware `datetime` in UTC. A string, bytes or a mapping in place of the list is a `TypeError`.

**Cost.** A `Decimal` is refused as a `LIMIT`. A `datetime` is still a quoted constant, so beside a date it needs `$1::timestamptz`; the docs say so.

**Test.** `python_client/test_sql_parameters.py`.
