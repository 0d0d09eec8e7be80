# The 65th pin of a dataset did not keep its snapshot

**Found by** an independent model test of the core. The pin got 200, and its export 410.

**Cause.** The catalog skipped the record, so the pin lived only in the memory of the replicas.

**Fix.** It records 1,024, which is more than one for each analyst, and the HTTP interface refuses a further one with 429. Requests
that race past that check still get a pin in memory, as without a quorum, and their next renewal records it if there is room.

**Cost.** Each store reads up to 1,024 records for its snapshot floor.

**Test.** `pin_beyond_64_is_not_recorded`. The two tests of late requests take their number of other pins from the constant.

**Open.** `concurrent_pins_exceed_limit` shows the race, and is expected to fail.
