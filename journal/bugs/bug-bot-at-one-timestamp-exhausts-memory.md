# A bot with one timestamp exhausted its replicas

**Found by** an independent model test of stress.

**Symptom.** A node with `--memory-limit 400MB` passed 600 MB in a merge after about seven million events of one user
with one timestamp, and again after each restart.

**Cause.** Time slices were ranges of timestamps, so all these events were decoded as one chunk.

**Fix.** A time slice is a range of (timestamp, event id), in the order of `compare_event_ids`, so the copies of an event
stay together. A bound has an id only if its timestamp alone would fill a slice. Scans already order ties across blocks.

**Failed attempt.** With that change alone, the feed was refused for over a minute after 6.75 million events. Each row of
a batch was searched in every slice, since all overlap in time. The search for duplicates now first narrows a batch's
tied rows to the id range of the slice.

**Cost.** Splitting a slice of a load or a live batch takes four bytes per row of the large user.

A bulk load had [two more causes](bug-bulk-load-of-one-user-exceeds-memory.md).

**Test.** `crates/storage/tests/store/large_users.rs`.
