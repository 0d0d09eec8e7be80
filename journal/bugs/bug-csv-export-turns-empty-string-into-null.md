# A CSV export turned empty strings into null

**Found by** an independent model test. The cause, the fix and the cost are those of [the formulas](bug-event-csv-export-has-formulas.md).

**Test.** `bodies_read_back_unchanged`, whose strings may now be empty.
