# Batch adds snake case copy of property

**Found by** an independent model test of input. Open.

**How it shows:** `?add_columns=true` adds an empty `cost` beside `Cost ($)`; other currencies then merge in it.

**Cause:** `add_new_columns` uses `infer_schema`.

**Test.** `batch_adds_snake_case_copy_of_property` is expected to fail.
