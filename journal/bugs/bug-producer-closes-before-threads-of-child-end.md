# A child closed its producer while its threads were sending

**Found by** an independent model test of the Python client. `send` raised in those threads.

**Cause.** A `multiprocessing` child of Python 3.11 runs its finalizers before it waits for its threads.

**Fix.** If other threads are running, the finalizer flushes, and leaves the closing to a thread that waits for them. It
cannot wait itself, since the workers of an executor end only after it.

**Test.** The script, and `test_a_child_closes_its_producer_after_its_threads_have_ended` in
`python/tests/test_producer_failures.py`.
