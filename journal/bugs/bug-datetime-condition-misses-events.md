# A condition with a datetime missed events

Found by an independent model test of the clients and connectors. The value was compared as text in another spelling
than the load's.

**Cause.** A timestamp property is a string, and `isoformat` differs from the stored spelling.

**Fix.** A `datetime` is an error there, as the type of the argument always said. Respelling it would still order
fractions wrongly, since `.` sorts before `Z`.

**Test.** `test_a_datetime_is_not_compared_with_text_in_another_spelling` in `python/tests/test_values.py`.
