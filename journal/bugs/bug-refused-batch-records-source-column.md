# A refused live batch chose the source column of a property

**Found by** an independent model test of input, as a lead.

**How it showed.** Of one Kafka batch with `Cost (€)` and then `Cost ($)`, the first message became the dead letter.

**Cause.** A batch recorded its columns before any other check. With two for one property, it recorded the alphabetically first, and then failed on the other.

**Fix.** An HTTP batch records its columns atomically with its commit. Two columns for a property that awaits its first are refused before either is recorded;
the consumer then halves the batch, so the earlier message decides. `ingest` and `consume` record after their check for duplicates.

**Limit.** Those two commands record in a request of their own, so a valid batch whose commit then fails keeps its column. The effect is an error for another column, which names both.

**Tests.** `kafka_batch_decides_source_column` and `a_refused_batch_records_no_source_column`.
