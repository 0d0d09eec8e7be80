# A failed part refused its corrected file

**Found by** an independent model test of input and upgrades.
A part failed on a repeated header, which had made a column of dates text. The corrected file and all other parts then contradicted it.

**Cause.** `load-add` recorded its readings before it had validated every row.

**Fix.** It records them after staging the last slice, and before finishing the part. Only the reading of words such as `NULL` is still
recorded first: staged slices give an `unknown` property its type, with which a repeated attempt would no longer find the conflict.

**Cost.** A part that contradicts another is refused after its upload instead of before it.

**Test.** `failed_part_refuses_corrected_file`.
