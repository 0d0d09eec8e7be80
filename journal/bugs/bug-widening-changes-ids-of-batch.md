# A batch with bare `NA` counted twice after its property had widened

**Found by** an independent model test of the engine.

**How it showed.** A CSV batch from R was sent again after an `unknown` property had become a `string`, and 100 clicks became 200.

**Cause.** The hash ignored five words that are null in an `unknown` property, but not `NA` and `None`.

**Fix.** It ignores all seven, but only in the properties that have been `unknown`. See [the migration](../generated-event-ids.md#changing-a-stored-function).

**Cost.** The catalog keeps 8 bytes for each such property.

**Test.** `test_batch_resent_after_widening.py`.
