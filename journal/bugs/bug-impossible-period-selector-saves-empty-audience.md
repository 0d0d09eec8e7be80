# An impossible period or model saved an empty audience

**Found by** an independent model test of the core.

**Cause.** A selector was checked for the names of its fields, not their values, and an hour was compared with its offset.

**Fix.** The wrong kind of period, a date that starts no week or month, and a model that the query lacks are errors. Hours are
compared as instants.

**Test.** `impossible_period_selector_saves_empty_audience`.
