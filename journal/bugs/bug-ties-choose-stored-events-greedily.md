# Ties of a batch choose stored events greedily (open)

**Found by** a tester who read the changes to event identity.

**How it shows.** A file has two ties, of which one has the key. A batch repeats both with other kinds of ids, and its first row equals the second tie. 3 events count as 4, with the `identity_warning`. It is the overcount of the seed 106 of `test_true_events`.

Seed 2526 showed that it needs no key: in both the file and the batch, only one tie has an `event_id` and a further value, and it is not the same one. Release 0.5.0 counts that case right.

**Cause.** Equal rows choose first, although another row may match only that stored event.

**Why it is open.** It needs a maximum matching, and its trigger is rare: both sides mix kinds of ids among the ties of one user, timestamp and type.
Letting a row take any event that does not contradict it [was tried](../event-identity.md#repeated-live-rows), and doubled a simpler case. A refusal is impossible, since the batch is acknowledged before a replica compares it.

**Test.** `identity/test_repeats_choose_greedily.py` (xfail).
