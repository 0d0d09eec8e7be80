# Concurrent reload checks took a node beyond its memory limit

**Found by** an independent model test of the reload check. A million events shared a user and a timestamp, and 32 batches each added a row there
with a date property. A node with a limit of 512 MiB exceeded 1 GiB. dad39a8 did not look up dates.

**Cause.** Each batch fetched all those events. A response was limited to 256 MiB, but the number of responses was not.

**Fix.** A lookup first runs within 4 rows and 2 KiB per key, plus the allowance of 256 keys. A replica counts the rows before it decodes any. A lookup that
exceeds that starts again with a permit of its node, held until the check ends, and one of each replica, held until the response is read or for 5 s.
A node has one permit of each kind per 2 GiB of its limit, and at least one. The peak is now 442 MB.

**Cost.** A large lookup takes one more round trip, and waits for others. Each still compares a million events, in 3.5 s with a development build on
a busy machine. So 8 of the 32 batches were acknowledged within 30 s, one was being checked, and the others got 429.

**Tests.** `concurrent_reload_checks_exceed_memory_limit`; `a_large_event_lookup_waits_for_memory_and_a_small_one_does_not`.
