# A computed key of a map fails

**Found by** a tester. It is open, and 0.5.0 answers it.

**How it shows.** `map(['a'], [1])[lower('A')]` fails with `Cannot cast string 'a' to value of Int64 type`.

**Cause.** `clamp_to_zero` treats each computed subscript as the index of an array, before types are known.

**Test.** `sql/test_computed_map_key.py`.
