# A restore kept the time to live and `append` of an empty dataset, and added a removed alias

Found by an independent model test of the operator's tools. The restored events expired within seconds.

**Cause.** A restore only added to the definition of its target, and repeating a rename adds an alias.

**Fix.** It refuses a target with a time to live, sets `append` as the backup has it, and removes the aliases that the backup lacks.

**Test.** `checks/regressions/operations/test_restore_definition.py`.
