# A Kafka feed into a new dataset merged two columns

**Found by** an independent model test of input.

**How it showed.** `Cost ($)` and `Cost (€)` of two batches both filled `cost`.

**Cause.** The consumer's first commit has only offsets, and made the dataset count as used. A used dataset refused no column of a feed.

**Fix.** Since 7a88d59a a property is tracked from its declaration, whether or not its dataset is used.

**Test.** `kafka_merges_columns_of_new_dataset`.
