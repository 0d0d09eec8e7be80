# An aborted load filled the limit on event types

**Found by** an independent model test of the upgrade.

**Symptom.** After a load with swapped columns was aborted, a dataset with one event refused every new event type.

**Cause.** The types of a slice were recorded for the dataset when it was staged, and nothing removed them. The same held for
a live batch that was then refused.

**Fix.** The catalog keeps staged types by load, part and attempt. A slice counts against the types of the dataset, of its
load's finished parts and of its own attempt. The commit checks the limit again, atomically, and moves the types of the finished
parts to the dataset. A live batch that gets 409 or 429 removes the types that it added.

**Failed attempt.** The removal first looked only at errors of the log, which reports a conflict as a reserved sequence.

**Cost.** One command for each attempt that has a new type, rather than one per load. A load can get 413 at its commit, if
others have added types meanwhile. A live batch whose outcome is unknown keeps its types.

**Test.** `the_types_of_uncommitted_writes_do_not_count_against_others`, and
`only_the_finished_attempts_of_a_load_count_and_an_abort_removes_them`.
