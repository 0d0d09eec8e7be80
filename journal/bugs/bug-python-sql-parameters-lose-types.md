# Python's `sql` changed its parameters

**Found by** an independent model test of the clients.

**How it showed.** `1999 / Decimal(100)` gave 19. `("ana")` bound the letter `a`. An instant in Tokyo's zone selected other rows than the same instant in UTC.

**Cause.** Over HTTP a parameter is read like a constant of the same spelling: digits alone are an integer, and a quoted time loses its offset beside a `timestamp`. `list()` split a string.

**Fix.** A whole `Decimal` is sent with an exponent. A string, bytes or a mapping in place of the list is a `TypeError`.

**Failed attempt.** An aware `datetime` was sent in UTC. A tester found that a midnight in Paris then selected the whole previous date, which 0.5.0 did not. It was undone.

**Still open.** A `datetime` is a quoted constant, and needs `$1::timestamptz`. A fix needs typed parameters in `POST /v1/sql`.

**Cost.** A `Decimal` is refused where an integer is needed, as in `LIMIT`.

**Test.** `python_client/test_sql_parameters.py`.
