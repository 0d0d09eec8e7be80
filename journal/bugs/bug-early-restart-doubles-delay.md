# A node stayed down for minutes after a minute of failing syncs

**Found by** one failure of `test_node_survives_failed_sync_during_its_restart` on a busy machine.

**How it showed.** The cluster was not healthy 100 s after the disk worked again. So it was in 4 of 24 repeats. One log had four restarts within 1.3 s, and a delay of 128 s half a minute later.

**Cause.** A node restarts at once if it started on an unwritable disk that now takes a write, or if space is freed. Each such restart doubled the next delay too. The first guess blamed only the freed space.

**Fix.** Only a restart after the whole delay doubles it. The fault test is unchanged.

**Test.** `only_a_restart_after_the_whole_delay_doubles_it`, and that fault test.

**Measured.** With the fix, 24 of 24 repeats were healthy within 16 s.
