# A column of Python objects was stored with other values

**Found by** an independent model test of the clients.

**How it showed.** Three events of one `UUID` in a Polars frame became three users, named by memory addresses. In pandas, the `datetime`s after a `date` lost their times of day.

**Cause.** Polars exports its type `Object` as 8 bytes of address, and Arrow converts a pandas column of objects to the type of its first value. The client trusted both exports.

**Fix.** `convert_to_table`, through which every frame passes, refuses both columns and names the conversion.

**Cost.** Such frames, which 0.5.0 stored wrongly, are refused. A pandas column of `date`s or `datetime`s as objects takes one more pass.

**Test.** `python_client/test_object_columns.py`.
