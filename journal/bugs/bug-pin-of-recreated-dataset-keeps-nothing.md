# A pin of a re-created dataset kept nothing

Found by an independent model test of recorded histories. A stale node pinned the dropped dataset's id. A pin now
resolves the name after it has found the snapshot; see [the shared fix and its
test](bug-recreated-dataset-answers-old-snapshot.md).
