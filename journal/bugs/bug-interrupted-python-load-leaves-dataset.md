# Ctrl-C in Python's load leaves the load and its new dataset

Found by an independent model test of the Python client.

**Result:** the dataset kept the types of the interrupted frame, so a corrected frame stored its numbers as text.

**Cause:** `_run_load` aborted the load only for a `RequestError`.

**Fix:** it aborts for every exception, except an `UnavailableError` under the caller's key, which can resume the load. After Ctrl-C
during the request that begins the load, it repeats that request to learn the load's id. A node refuses to abort a committed load.

**Tests:** `test_an_interrupted_load_removes_its_dataset` in `python/tests/test_loads.py`, and
`checks/regressions/clients/interrupted_python_load_leaves_dataset.py`.

**Cost:** if no node answers, the abort delays the exception by up to another `retry_timeout`, and the dataset stays.
