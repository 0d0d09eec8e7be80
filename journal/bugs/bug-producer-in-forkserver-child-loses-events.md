# A producer in a forkserver child sent nothing

Found by an independent model test of the fixes to the Python client. A module-level producer lost its events, with exit
code 0.

**Cause.** The child imports the main module, and then clears the finalizers.

**Fix.** The first event of a batch registers the finalizer again if it is gone.

**Test.** `checks/regressions/clients/producer_in_forkserver_child_loses_events.py`.
