# A paused voter and a copy of its disk both vote

Open. **Found by** an independent model test of restarted voters.

**How it shows.** Voter V is paused, and its copy C starts at another address while follower D is cut off from leader L. V resumes in the partition
{L, C} and {D, V}. Both sides acknowledge a batch with the same sequence, and the replicas later have a part of each. Release 0.3.0 passes the script.

**Cause.** A lineage is compared only when a voter starts, and Raft's messages carry none. Since cf04bbb, `AddressBook` also returns to V's former
address once C does not answer. From the code, 0.3.0 has the same fault if V and C share an address; that was not run.

**Options.** None was built.

- Undoing the return to the former address reopens `stale_voter_address_stops_writes`, which takes one fault, and leaves the shared address.
- Raft's requests and replies can carry the sender's lineage, and a voter can refuse one that `KnownLineages` has before a later one. That order is
  only the order of arrival: a delayed status request of a boot that crashed makes the live lineage look superseded. So a refused voter must also
  restart, and then confirm its lineage or begin a new one.

**Test.** `paused_voter_and_its_copy_both_vote` is expected to fail.
