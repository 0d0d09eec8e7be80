# Integer ids from 2^63 could not be erased or looked up

**Found by** an independent model test of the clients. Hashed `uint64` ids load, but `erase_users` and `timeline` answered 400 for half of
them, and Python could not create a property from such a column.

**Cause.** Both requests read an integer id as an `i64`. Python chose a property's type from the Arrow type alone.

**Fix.** The requests also take a `u64`. A column of integers that do not fit an `i64` becomes a `string`, as in the command line.

The first version cast every integer column to find out. pyarrow refuses that cast for any `decimal32`, so those became strings. Only
types that can exceed an `i64` are cast.

**Tests.** `unsigned_ids_are_refused` and `decimal32_column_becomes_string`.
