# A reused key acknowledges other events once in 2^32 (open)

**Found by** the project's review of [keys](idempotency-keys.md), and reproduced with two batches from a birthday search.

**Cause.** A key holds 32 bits of the events' fingerprint. One that 0.2.0 stored holds none, until it expires.

**Failed attempt.** A batch's key became 64 bits of name and 64 of fingerprint, in the same 16 bytes. The script passed, and so did a retry
across an upgrade, but in 4 of the simulation's 300 seeds writes did not commit; the two that were traced got 409 for unused keys. The first 64 bits of short keys
[collide across datasets](bug-keys-of-two-datasets-collide.md). The shorter name would also have voided batches in the replay of an old log.

**What remains.** A wider key needs a new command for segments and a new format of the voters' key files. The fault needs a client that
reuses keys, which gets 409 in every other case.
