# A killed load blocks the rename of a property

**Found by** a tester.

**How it showed.** After SIGKILL of `load`, `rename-property` failed with "load 2 of dataset "ads" is open; commit or abort it first". `load-abort` takes only the key of `load-begin`.

**Cause.** A rename is refused while any load is open, and the load of a killed command stays open until it has been idle for an hour.

**Fix.** A rename no longer waits for loads. The refusal protected a load that adds a property or an alias of the new name, but its commit already fails on that, as on any other change of the schema.
A heartbeat that expires the load sooner would not help a multipart load, which has no process between its steps.

**Test.** `writes/test_rename_after_killed_load.py`, `writes/test_renamed_properties.py`.
