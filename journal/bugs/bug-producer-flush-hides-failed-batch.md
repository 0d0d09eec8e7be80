# A producer's flush hid a failed batch

Found by an independent model test of the connectors. With two threads on one producer, one `flush` raised with both
events and the other returned a sequence.

**Cause.** The first thread that saw a failure cleared it for all.

**Fix.** Each buffered event remembers its sender. A failure goes to the next call of any thread, to the sender's next
call, and to every `flush` that was waiting.

Telling only the sender was rejected: the workers of a thread pool send and never flush. So an event can be listed in
two errors, which is harmless because it carries its id.

**Test.** `test_each_sender_learns_of_its_failed_event` in `python/tests/test_producer_failures.py`.
