# A second delivery error replaced the first

Found by an independent model test of the connectors. During an outage, the error that left a `with` block lacked 1,001
events that were not stored.

**Cause.** `send` raised for one batch, and `close` then raised for the next, which replaced the first error.

**Fix.** If the exception that is propagating is this producer's last error in this thread, `close` raises one that
lists the events of both. That also covers `finally: producer.close()`. The error of another producer is not merged,
since its events may belong to another dataset.

**Test.** `test_an_error_at_the_end_of_a_block_keeps_the_events_of_the_earlier_error` in
`python/tests/test_producer_failures.py`.
