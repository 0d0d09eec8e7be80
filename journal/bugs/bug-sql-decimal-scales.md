# Decimals had the wrong scale in `round`, `lag` and products

**Found by** an independent comparison of generated statements with PostgreSQL, and an independent test that followed an analyst's week.

**How it showed.** A join on `round(revenue, 2)` matched nothing, the default 0.5 of `lag` became 1, and a product of three properties overflowed at 100.

**Cause.** The type of `round` changed after coercion, the default took the type of the value, and scales add up.

**Fix.** `round` keeps its coerced type, both arguments of `lag` get a common one, and a product is rounded to 24 places.

**Cost.** None known.

**Test.** `test_reduced_statements.py`, `test_product_of_three_decimals.py`.
