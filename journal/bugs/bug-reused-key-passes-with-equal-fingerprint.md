# A reused key acknowledged other events once in 2^32

**Found by** the project's review of [keys](idempotency-keys.md), and reproduced with two batches from a birthday search.

**Cause.** A key held 32 bits of the events' fingerprint.

**Failed attempt.** A key became 64 bits of name and 64 of fingerprint. In 4 of the simulation's 300 seeds writes did not commit; the two
that were traced got 409 for unused keys. That was [a bug of its own](bug-keys-of-two-datasets-collide.md): the first 64 bits of short keys
collided across datasets. The shorter name would also have voided batches in the replay of an old log.

**Fix.** A batch's key is 72 bits of name and 56 of a hash of its dataset's id, its text and the 128-bit sum of its rows' hashes. It is a
new variant of the command's key, so old logs replay as before, and the voters' key files keep their format and size.

**Cost.** A reuse goes unnoticed once in 2^56. The shorter name gives an unused key 409 about once in 20,000 years at 1,500 batches a second
(calculated).

**Test.** `a_batch_key_conflicts_with_other_events_and_in_a_recreated_dataset` in `crates/catalog/src/state/idempotency.rs`.

## Loads and parts

**Cause** (`reused_load_key_passes_with_equal_fingerprint`). The client computes their fingerprint, which had 32 bits: a key and an
attempt have room for no more.

**Fix.** It has 64 bits. The low 32 are computed and used as before, so a load of an earlier release still resumes. The catalog
records the whole value beside the load (`RecordFingerprint`), and another one with the same low bits gets 409.

**Rejected.** Using more bits of the attempt: those of an earlier release are random there, and would look like other input.

**Cost.** One catalog command for each keyed load and each `load-add`. A client that sends only 32 bits is compared by those.
A node of 0.3.0 refuses a 64-bit fingerprint, so the Python client is upgraded after the nodes.

**Test.** `all_64_bits_of_the_fingerprint_of_a_load_or_a_part_are_compared` in `crates/server/tests/http/request_contents.rs`.
