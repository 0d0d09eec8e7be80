# `erase --users-file` accepted `1.23457E+11`, and erased nobody

Found by an independent model test of the connectors.

**Cause.** The check for mangled ids covered only the floats that a load reads as integers.

**Fix.** It also refuses a spreadsheet's exponent, a line of JSON and `="id"`.

**Test.** `checks/regressions/deletion/test_erase_accepts_mangled_ids.py`.
