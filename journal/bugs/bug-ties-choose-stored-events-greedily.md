# Ties of a batch chose stored events greedily

**Found by** a tester who read the changes to event identity, and again by the seeds 106 and 2526 of `test_true_events`.

**How it showed.** A file has two ties, of which one has the key. A batch repeats both with other kinds of ids, and its first row equals the second tie. 3 events counted as 4, with the `identity_warning`.
It needed no key if only one tie has an `event_id` and a further value, and that is another tie in the file than in the batch. Release 0.5.0 counts that case right, because its sources do not share claims.

**Cause.** Equal rows chose first, although another row may match only that stored event.

**Fix.** `repeats/matching.rs` runs the greedy pass on a copy of the claims, and searches an augmenting path for each unmatched row, breadth first and in the order of hashes.
If it finds one, the usual pass starts from those claims. That pass still checks each row against the rules and the claims, so a wrong path cannot make an event stand for two rows. Commits of format 5 skip the search.

| Option | Why not |
|---|---|
| A row takes any event that does not contradict it | It [was tried](../event-identity.md#repeated-live-rows), and doubled a simpler case. |
| A refusal | The batch is acknowledged before a replica compares it. |
| Drop further rows after the greedy pass | An unmatched row is by then an earlier row for later origins of its step, so replicas with other steps would differ. |
| An unrestricted maximum matching | With the campaigns `a` and null in a file, and null and `b` in a batch, it drops `b`. That is more likely a late event, and 0.5.0 keeps it. |

So a row releases an equal event only for a row with another kind of id. If the batch of the last option does repeat the file, it still adds one event, as in 0.5.0. The rows cannot decide that.

**Test.** `identity/test_repeats_choose_greedily.py`, the seed 2526, and `tie_matching.rs` of the storage crate, which compares 3,000 batches with an exhaustive search.

**Cost.** Two or more new ties beside two or more distinct candidates take the greedy pass twice. The search reads no further stored rows. For one origin, user, timestamp and type, it ends after 256 unmatched rows or 65,536 visits, and the remaining rows keep the greedy result.
