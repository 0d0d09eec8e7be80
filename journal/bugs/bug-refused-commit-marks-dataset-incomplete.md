# A refused commit marked its dataset as incomplete

**Found by** a model's reading of the commit, and then reproduced.

**Cause.** `?incomplete=true` proposed `InheritLoss` before the commit, and nothing removes a loss.

**Fix.** The command `CommitIncompleteLoad` applies both or neither.

**Test.** `cluster/refused_commit_marks_dataset_incomplete`.
