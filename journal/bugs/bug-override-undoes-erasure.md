# An override or a restore can bring erased users back

A documented limit, examined by a model. It stays open.

**Why no fix exists.** An erasure is acknowledged once a majority of the voters has it. If exactly those nodes are destroyed, the
survivor's disk is the same as if the erasure had never been sent, so nothing can repeat it. Waiting for every member would
make each erasure fail while any node is down. A backup is immutable, and the cluster that restores it may be new. Keeping a list
of erased ids for either case would keep the very data that a purge must remove.

The cluster that took a backup could refuse it after a later erasure, by its sequence alone. That is not built, since one erasure
would then make every earlier backup useless.

**What holds.** A purge is complete only when every member has the deletion, so no override loses it afterwards, unless a
voter also has an old disk. The control of the script shows that.

**Test.** `checks/regressions/access/override_undoes_erasure.py`, which is expected to fail.
