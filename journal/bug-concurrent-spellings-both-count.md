# Concurrent writes of one row in two spellings both count

Open. It was in the README without a test.

**How it shows.** A load stages a row without an id whose property is `2026-03-01 02:00:00+01:00`. A batch then commits it with
`2026-03-01T01:00:00Z`, and the load commits. The dataset has 2 events; one after the other, the second write is refused.

**Cause.** The reload check runs before a write is staged or logged. Slices and log records do not keep the respellings, so no commit
can repeat it.

**Options.** None was built.

- One identity for all spellings changes the identities of stored events, and `1.250` or `NA` have no canonical reading.
- A commit that is conditional on the dataset's last sequence at the lookup would never succeed beside a live feed.
- The same condition for each looked-up key is sound. Slices would keep their respellings, a load would repeat the lookup once it is
  sealed, and the log's leader would have to refuse a batch whose keys were written after its lookup or belong to a sealed load.

**Test.** `concurrent_spellings_both_count` is expected to fail.
