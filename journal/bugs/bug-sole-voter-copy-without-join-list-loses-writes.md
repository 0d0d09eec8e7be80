# A copy of a sole voter without a join list acknowledges writes (open)

**Found by** an independent model test of the recovery fixes.

**No fix exists.** Take two runs in which a cluster of one is stopped and its disk is copied. In the first, the original then grows
and stops. In the second, the original is destroyed, or is the copy itself after a power loss. The copy starts without `--join`,
and no node calls it. Its disk, options, clock and messages are the same in both runs, so it acts alike in both. In the second it
must accept writes, or no single node could restart unaided. It therefore accepts them in the first. A marker outside the data
directory does not help: the original may have grown on another machine.

**What is narrowed.** A copy [waits for its join list, and stops at its first contact](bug-known-15-sole-voter-copy-serves-old-data.md)
with the cluster. One that has grown [stays a separate cluster](bug-grown-copy-of-sole-voter-mixes-histories.md). In each case its
files keep what it acknowledged. Adding `--join` to the first node once the cluster has grown removes the case.
