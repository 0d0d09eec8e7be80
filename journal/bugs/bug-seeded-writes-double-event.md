# A row that repeated an `event_id` doubled a loaded event

**Found by** the test of true events, in seed 94 of 100.

**How it showed.** A dataset had a key, a running feed, a loaded view without ids and a live tie with both ids. A batch repeated that tie with only its `event_id`, and had the loaded view with both ids.
The loaded view then counted twice.

**Cause.** A stored event stands for one row of a batch. The rows were matched by value before their `event_id`s were compared, so the repeated tie took the loaded view, and the other row was added.
One batch with an `event_id` both with and without the key doubled a loaded event in the same way.

**Fix.** The rows that repeat an `event_id` are removed before any is matched by value, as exact copies are. Commits of 0.5.0 replay under the old order.

**Test.** `identity/test_repeated_id_beside_file.py`, and seed 94 of `test_true_events.py`.
