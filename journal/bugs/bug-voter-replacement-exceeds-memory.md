# Replacing a voter doubled the leader's memory

**Found by** an independent test of the live feed.

**How it showed.** With 5.4 million idempotency keys, a new voter took the leader from 330 to 880 MiB under a limit of 400 MB.

**Cause.** All keys were encoded into one message, which was copied twice on its way.

**Fix.** Each generation of keys, three minutes of the feed, travels in a message of its own before the checkpoint. Decoded keys no longer keep spare
capacity.

The same test found a Raft log of 474 MiB at 10,000 batches a second, since only its entries were counted. It is now also truncated after 32 MiB.

**Cost.** Up to 21 more round trips for a checkpoint. The keys themselves are still outside every budget.

**Tests.** `resources/test_voter_replacement_exceeds_memory.py`, and `new_voters_receive_the_sealed_idempotency_keys`.
