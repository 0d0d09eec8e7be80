# A computed key of a map fails

**Found by** a tester. 0.5.0 answers it.

**How it shows.** `map(['a'], [1])[lower('A')]` fails with `Cannot cast string 'a' to value of Int64 type`.

**Cause.** `clamp_to_zero` treats each computed subscript as the index of an array, before types are known.

**Fix.** The planner clamps a subscript, and only if it is not that of a map. A negative computed key no longer becomes 0 either.

**Cost.** None.

**Test.** `sql/test_computed_map_key.py`.
