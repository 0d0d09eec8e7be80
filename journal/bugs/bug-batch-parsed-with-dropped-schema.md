# A batch was read with the types of a dropped dataset

**Found by** an independent model test. A batch that was uploaded while its dataset was created again stored `02134` as 2134.

**Cause.** The schema was read before the body, and the commit looked the dataset up by name again.

**Fix.** The script began to pass by accident: `02134` became an error in an integer, and an error leads to a second parse.
`1` in a dropped `boolean` was still stored as `true`, so the script now sends that too. A batch is committed only to the
dataset that it was parsed for, and is otherwise parsed again.

**Cost.** None.

**Test.** `a_batch_is_not_read_with_the_types_of_a_dropped_dataset`.
