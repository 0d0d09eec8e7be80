# `attributed_touches` fails with a few entries in `touches`

**Found by** an independent test of the changes to SQL.

**How it shows.** Three entries with five models, four with `position_based` or six with `last_touch` exceed the limit of 20,000 operators. 0.5.0 plans sixteen.

**Cause.** Since the pairs stream, `position` and `journey_length` repeat `priority` for each entry, and `priority` has a term for each. Each credit repeats both, and `plan/complexity.rs` counts every copy.

**Fix.** Both name `priority` once, and depend on the matchers only through window functions. The result of one counts as one operator, since the optimizer never inlines it.

**Test.** `test_many_kinds_of_touches.py`.
