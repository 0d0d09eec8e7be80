# Parameters lost their type or their local time

**Found by** an independent model test of SQL.

**How it showed.** `count(*) / Decimal(1000)` truncated. JDBC's `LocalDateTime` moved by the JVM's offset, and a binary `numeric` below 0.1 failed.

**Cause.** A `numeric` became a bare constant, and other values went through Arrow's casts, not those of SQL.

**Fix.** Each binary value is decoded to text, and bound as an SQL cast to its declared type.

**Test.** `test_numeric_parameters.py`, `test_jdbc_parameters.py`, `test_parameter_is_returned_unchanged`.
