# Partial aggregates: cost, size and memory

Figures are single runs on a machine that other work kept overloaded.

## The fixed cost of a grouped query
**Problem.** On 24 nodes that each scan a million events, a query of the analyst mix took 147 ms of CPU, of which the scan
threads had 36. Each group had its own allocation for its counters and for its key, keys were sorted by comparing strings,
every merge rebuilt the table, and keys and 128-bit counters were serialised byte by byte.

**Options.**

- Dictionary ids that are the same on all nodes. They need agreement on every new string. Not built.
- A sorted dictionary per breakdown field, and rows of integer ids. A merge would compare as many strings, then renumber the
  rows. Not built.
- Sorting each node's dictionary once. That would reorder the group arrays of the kernels. Not built.
- **Keeping byte keys** (chosen), which paths can use too. Rows share buffers from the first sum on, and are sorted eight
  bytes at a time. A merge adds in place and copies only around new keys. On the wire keys are front-coded, counters lose
  their low zero bytes, and each of the three streams is compressed with zstd.

CPU outside the scan threads fell from 110 ms to 55 to 63. But with every replica scanning, as before, it was still 94 to 108,
though on a busier machine. So most of that gain is from [using one replica](query-coordination.md#one-replica-for-a-small-group),
and the guess that serialisation dominated was wrong: what remains has a flat profile, with a third in the kernel and a fifth in
HTTP/2 and the runtime. On one node with 300 million events, the process uses 4 to 13 ms more than the engine per query.

| largest reply, KB | before | after |
|---|---|---|
| `funnel_by_campaign` | 68 | 14 |
| `paths_before_purchase` | 206 | 11 |
| `attribution_last_touch` | 182 | 27 |
| `reach_by_campaign` | 344 | 36 |
| `attribution_time_decay` | 593 | 191 |

Time decay reached 209 KB on 100 machines. Its 15,000 groups each have two fixed-point sums of nearly random bits, so only less
precision would shrink it.

## Millions of groups
**Problem.** Every level of the tree held and merged the whole table, outside any budget.

**Choice.** A table over 16 MiB becomes a sample by group hash, which tells the coordinator how many slices to ask for. Adding
up the nodes' sizes instead would overestimate by the node count when all have the same groups. Reducers gather the slices
and return only their top groups. Nodes keep their output between rounds. Three nodes, 50 million events, a million pages:

| count by | largest reply, before | after | CPU, before | after | wall, before | after |
|---|---|---|---|---|---|---|
| page | 6.0 MB | 254 KB | 2.5 s | 1.7 s | 0.9 s | 1.1 s |
| page, device and day | 33.9 MB | 230 KB | 14.2 s | 10.7 s | 4.8 s | 4.4 s |
| campaign, channel, device and day | 15.3 MB | 227 KB | 15.0 s | 15.4 s | 3.2 s | 5.1 s |

It bounds memory and traffic, and gains no wall time on three nodes. Slices are now the last resort: see [top groups](top-groups.md).

## The memory budget within one user
The budget was checked every 1,024 users, and one bot can create millions of groups. Returning a `Result` from every growth
would put a branch and an error path into each kernel. Instead growth is charged to a thread-local account on its cold path,
and a refused charge unwinds. The sums and the encoded table are now charged too; they can be several times the scanners.

A scan that outgrew its share used to start again with a larger one, which doubled the cost of a bot. It now takes the larger
share at once if that is free.

## A budget for everything else
**Problem.** Only scans had a budget. A retention row with 4,000 periods is a few counters in an aggregate and 32 KB in the
result, so one query could take 12 GB on its coordinator, and the client then failed over to the next.

**Choice.** A node has one pool. A partial aggregate, a result and its JSON each own a reservation, which is released when
they are dropped, also by a cancellation or after the last byte is sent. Rows are charged after ranking and before they are
built. One reservation may take half of the pool, and gets 413 beyond that. A full pool gives 429, since the same query can
succeed later. Waiting for room was rejected: every waiter already holds its aggregate, so they could deadlock.

Under a limit of 4 GiB, with 60 million wide events, eight such queries at once all got 413, and the node peaked at 2.2 GB.
