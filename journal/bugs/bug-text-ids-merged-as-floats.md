# Text ids were merged as floats

**Found by** an independent model review. `7` and `7.0` were one user beside `07`.

**Cause.** An id that looked like a float was always an integer.

**Fix.** Beside an id such as `07` or `1.10` it is an error, which `--float-labels` settles. A stream has
[its own fix](bug-stream-merges-text-ids-as-floats.md).

**Cost.** A file with such an id is read twice.

**Test.** `a_float_id_beside_text_ids_needs_an_option`.
