# Deleting events

**Problem.** An erasure must be an ordinary commit, so that snapshots stay exact and replicas need no agreement of their
own. Its bytes must then leave every file, without rewriting a petabyte for each request.

## Hiding

A deletion reuses the masks with which a bulk load hides the rows that it replaces. The alternative, a list of erased
users and a cutoff that every scan consults, was not built: it would put a second rule into the engine, and the list
would have to outlive the data.

Masks broke one assumption. The probe for duplicates ignored them, because a hidden row always had a visible copy. A
live event that repeated a deleted one would then have been dropped on a replica that had not merged yet and kept on one
that had. The probe now skips hidden rows.

Measured on 40 million events of 421,650 users, three nodes, the dev profile and a shared, overloaded machine. Erasing
10,000 users, which puts a mask on every block, was visible after 1.1 s; the rewrite took 3.4 s. Median CPU time of 9 runs:

| query | before | masked | rewritten |
|---|---|---|---|
| funnel of 3 steps | 42 ms | 70 ms | 42 ms |
| count by campaign | 192 ms | 254 ms | 177 ms |
| retention | 98 ms | 119 ms | 86 ms |
| attribution | 62 ms | 70 ms | 57 ms |

The cost is that of a filter on every section with a hidden row. Not tried: testing the mask once per user, and reading
the users without a hidden row unfiltered.

## Removing the bytes

Rewriting only the runs that hold the user is not enough. The bytes were also in:

- **Dictionaries of merged runs.** A merge decoded hidden rows and interned their strings before it dropped the rows.
  It now skips them.
- **Other partitions.** A cut of a slice may copy a whole dictionary, a build may intern all of it, and a split
  hard-links runs that hold both halves.
- **The catalog's Raft log**, for up to 20,000 entries. Storing digests instead of ids was rejected, because integer ids
  are recovered from digests by enumeration. Voters checkpoint and purge once the commit is below the log floor.

So every replica rewrites every layer that predates the deletion. That needed no new field in the manifest: a layer is
clean if its first sequence is at least the deletion's, and the dataset remembers its last deletion. An old disk
therefore finds out by itself that it must purge.

The rewrite waits one second per 100,000 events on the node, up to 12 hours, to bound its share of the CPU. The constant
is an estimate for about 1% of a core, not a measurement.

## Expiry and clocks

The watermark was the obvious clock, but it never goes back, so one jump ahead would have stayed forever. The leader
reads the voters' majority clock instead, and the state machine caps each step of the cutoff at two intervals.
