# A restarted voter deleted committed entries before it had saved the leader's checkpoint

**Found by** seed 1920 of the random simulation at 67f52fd. It is not reproduced on real processes.

**How it showed.** A debug assertion of openraft: "committed log should never be truncated". A leader was killed with an uncommitted entry
171. After its restart, the next leader sent it a checkpoint that ended with another entry 171.

**Cause.** On such a conflict openraft deletes every entry after its commit index, and only then saves the checkpoint. The log store does
not save that index, so after a restart it is that of the voter's own checkpoint. Here there was none, and the whole log was deleted.

**Could a commit be lost?** The two leaders agreed on every committed entry, and without the assertion the checkpoint restores them. A
crash between the two writes, however, left this voter without entries that it had acknowledged. The checkpoint's last entry was
committed without this voter, so a majority still had them. They were lost if those voters then lost their disks and this one was the
survivor of an override. With openraft's assertions off, as in a release, the second test below ended with "no reachable node holds a Raft log".

| option | outcome |
|---|---|
| Save the commit index | Not built. It needs a new kind of log record, and a sync per commit to be exact. |
| **Before the installation, deliver an empty append that follows the checkpoint's last entry** | Chosen. The leader could have sent that message itself. It deletes only the entries from the conflict on, and the rest is purged once the checkpoint is durable. |

The entries that stay may be uncommitted and have a higher term than the checkpoint. After a crash before the purge, `launch` therefore
compares indexes as well as log ids. The cost is one local message per installed checkpoint; no format or protocol changes.

**Tests.** In the simulation, `a_restarted_voter_installs_a_checkpoint_that_conflicts_with_its_log` and
`a_crash_during_the_installation_of_a_checkpoint_keeps_the_committed_entries` fail without the fix. With only the fix applied to 67f52fd,
seed 1920 truncates from entry 171 instead of 0, and passes. The comparison in `launch` has a unit test only.
