# Python add columns doubles punctuated column

**Found by** an independent model test of the clients. Open.

**How it shows:** CLI load of `User ID`, `Cost ($)`, then Python `load(add_columns=True)` of the same rows: events double, and later CLI loads no longer fill `cost`.

**Cause:** `add_new_properties` does not try the snake-case name, the reader does.

**Test.** `python_add_columns_doubles_punctuated_column` is expected to fail.
