# Reloading a CSV export multiplied decimals by 1,000

Found by an independent model test of the operator's tools, in a dataset whose decimal separator is a comma. Tables had the same fault.

**Cause.** An export writes a point, but its header marked only the quoted fields as exact.

**Fix.** Below that header, an unquoted fraction is a number as in JSON. The export of a table has the header whenever a column or its key may be a decimal.

**Test.** `checks/regressions/input/test_export_decimal_comma.py`.
