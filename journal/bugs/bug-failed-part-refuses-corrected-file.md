# A failed part refused its corrected file

**Found by** an independent model test of input and upgrades.
A part failed on a repeated header, which had made a column of dates text. The corrected file and all other parts then contradicted it.

**Cause.** `load-add` recorded its readings before it had validated every row.

**Failed attempt.** It recorded them after staging the last slice. The script passed, but a part that was refused for its readings
[left its types in the load](bug-refused-part-leaves-its-types.md). A lasting wrong type is worse than a refusal, so the change was undone.

**Open.** Abort the load and begin it again, as the error says. Keeping the readings per attempt was not tried.

**Test.** `failed_part_refuses_corrected_file`, an expected failure.
