# An infinite `linger_seconds` hung the producer

**Found by** an independent model test of the clients and connectors. `flush` never returned.

**Cause.** The timeout overflowed in `Condition.wait`, which ended the background thread.

**Fix.** Each wait is bounded.

**Test.** The script, and `test_a_child_closes_its_producer_after_its_threads_have_ended` in
`python/tests/test_producer_failures.py`.
