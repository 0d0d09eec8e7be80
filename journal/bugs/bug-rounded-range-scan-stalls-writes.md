# The scan for rounded ranges stalled writes

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md), which saw all datasets stall for 5 to 12 s.

**Showed:** with 40 million events and three nodes on two cores, the first batch with a seventh decimal place took 4.1 s on the generator's wide
data, while a second dataset's feed took at most 1.4 s. With text ids, and with rows that mostly lack their decimal, the batch had no reply
after 30 s.

**Cause:** the scan decoded the id of every row of a section with a decimal, and all values of a row without an id. It ran on up to 16 threads
of the entry node, and after 2 s of the other replicas too, at a higher priority than the feed. The whole cluster scanned only 16 partitions at a
time. Waiting batches held the memory for bodies, which all datasets share, without a deadline of their own.

**Fix:**

- The descriptor of a page of ids usually shows that none is derived. Such sections, like those that the ranges already cover, are not read.
  Of the others, the scan reads only timestamps, origins, id words and the validity of decimals.
- All partitions are scanned at once, spread over their replicas, at low priority and within each node's job limit.
- The [first live batch](bug-seventh-decimal-merges-events-after-upgrade.md) starts one scan for the cluster. A batch that needs its result waits
  only during its first 5 s, and later gets 503 at once.

The batch that had no reply after 30 s in a release build is visible after 2.0 s in a debug build, and the other feed after 1.0 s (one run each).

**Cost:** loads, `ingest` and batches with both a seventh place and a row without an id still need the result. In the worst case, rows without
ids whose times have gaps, the scan remains linear. It was not timed above 40 million events.

**Tests:** `rounded_range_scan_stalls_writes`, and `the_scan_covers_exactly_the_rows_of_its_snapshot_with_a_decimal_and_no_id` for the result.
