# `*` of a `NATURAL JOIN` had its keys in the order of the right operand

**Found by** an independent model's test of recent fixes.

**How it showed.** Clients that read by position got other columns than from PostgreSQL.

**Cause.** The keys were moved to the front in the order of DataFusion's join.

**Fix.** Those of a natural join are sorted by their position in the left operand.

**Test.** `test_natural_join_has_keys_in_order_of_left_operand`.
