# A pandas period was stored as its ordinal

**Found by** an independent model test of the clients and connectors. The month 2026-11 became `"682"`.

**Cause.** The reader ignored the name of an Arrow extension type and read its storage.

**Fix.** A column of `pandas.period`, or of `arrow.opaque` with other storage than text, is an error that names it, in frames
and files. Converting it to text was rejected: a frame without ids that an earlier release loaded would count twice. Python
declares any other extension type by its storage, as the command line does.

**Cost.** Such a column needs `astype(str)`.

**Test.** The script, and `test_periods_are_not_stored_as_ordinals` in `python/tests/test_values.py`.
