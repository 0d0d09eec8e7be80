# Erasing a frame of users erased nobody

Found by an independent model test of an analyst's week. `erase_users` of a one-column frame succeeded, and erased the
id `user_id`.

**Cause.** Iterating over a frame gives its column names.

**Fix.** One function lists the items of a collection. It takes the values of a one-column frame, and refuses other
frames and mappings. `is_in` and `not_in` had the same mistake, and use it too.

**Test.** `test_erase_users_takes_the_values_of_a_frame_and_not_its_column_names` in `python/tests/test_values.py`.
