# A late copy of a write changed a re-created dataset

**Found by** an independent model test of the earlier fix for late requests.

**How it showed.** After a drop and a re-creation, the delayed first copy of an acknowledged batch added its events to the new
dataset, and that of a `PUT` its properties.

**Cause.** A batch's key was hashed with the id that the name had on arrival. `PUT` of a dataset ignored its key.

**Fix.** The name of a batch's key is a hash of the dataset's name, and its fingerprint covers the dataset's id, so a key of the dropped
dataset gets 409. `PUT` goes through `ApplyOnce`, and the Rust and
Python clients send a key with it. The workbench sends one with every `PUT` and `DELETE`, and reuses it when the user repeats a
write that got no answer. The Kafka consumer's keys were random already.

**Failed attempt.** A dropped dataset first passed the seed of its keys to its successor, to keep the keys of the hour before an upgrade.
That needed state for each name, and [older datasets still collided](bug-keys-of-two-datasets-collide.md).

**Cost.** For an hour after a drop, its batch keys cannot be reused in a dataset of that name: a rerun has the same bytes as a late copy.

**Limit.** A late batch commits no event, but can still add columns or [widen a type](bug-failed-write-leaves-widened-type.md). So
can the late begin of a load that has a definition: a load's key must work again after a drop or an abort.

**Tests.** `a_late_copy_spares_a_dataset_that_was_created_after_its_first_request` in `crates/server/tests/http/repeats.rs`, and
the tests in `crates/catalog/src/state/requests.rs`.
