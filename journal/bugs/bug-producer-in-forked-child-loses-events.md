# A producer in a forked child sent nothing

Found by an independent model test of earlier leads. A forked `multiprocessing` child exited with 0, and none of its
events was stored.

**Cause.** Such a child does not run `atexit` handlers, and an inherited producer has no background thread.

**Fix.** The final flush is a `multiprocessing` finalizer, which runs in both kinds of exit. An inherited producer
raises.

Restarting the thread in the child was rejected: a `with Pool()` block terminates its workers, so a module-level
producer would still lose its last events silently. A failure of the final flush is printed and leaves the exit code
alone, because a library can change that only with `os._exit`, which skips the program's other handlers.

**Test.** `test_a_forked_child_flushes_its_own_producer_and_cannot_use_an_inherited_one` in
`python/tests/test_producer_failures.py`.
