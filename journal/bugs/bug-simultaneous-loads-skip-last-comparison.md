# Simultaneous loads skipped their last comparison

**Found by** an independent model test of the reload check. Of 32 pairs of loads with two spellings of the same rows, committed at once, many pairs both counted.

**Cause.** The 5 s timeout of the last comparison included the queue for the lock, so all loads that still waited committed uncompared.

**Fix.** Loads first queue, without a timeout, for a lock that no live batch needs. With only that, one or two pairs still counted twice in each of five runs, after
comparisons that timed out. So the holder also compares with the committed loads, for up to 30 s, before it pauses the feed.

**Cost.** Such loads of one dataset commit in turn, about one a second, and poll the replicas once more. While replicas lag, each can take 35 s.

**Test.** `simultaneous_loads_skip_last_comparison`.
