# A restore dropped events silently, or was refused for good

Found by an independent model test of the operator's tools. A backup of a snapshot from before a key's declaration had that key, and its
restore merged 200 events into 100 with exit code 0. Conversely, a dataset with two copies of one `event_id`, of which only one had the key, could never be restored.

**Cause.** A restore committed like any load with `keep-first`: it accepted merged rows, and was subject to the checks for repeats.

**Fix.** The commit of a restore has one rule of its own: every row stays an event. The checks for repeats apply only if somebody else has written to the
dataset meanwhile. A pin says whether its snapshot precedes the key, and a backup omits a later one. For the backups that exist, the refusal names `--without-key`.

Falling back to no key by itself failed on paper: a key that a load declares also changes the record of writes, which a restore must keep as it is.

**Tests.** `test_restore_snapshot_before_key.py` and `test_restore_definition.py` in `checks/regressions/operations`.
