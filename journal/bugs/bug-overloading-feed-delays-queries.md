# An overloading feed delays queries

Open. First seen in the production test, and reproduced after [the fix of the stall](bug-overload-freezes-visibility.md) with 24 nodes of
a dev build on two cores of a loaded machine. The slowest of 90 counts took 14 s with CSV batches. With Arrow batches it took 33 s, and 13
got 429. With one batch a second, all took under ten seconds.

No fix was tried. [Scans against the feed](overload.md#scans-against-the-feed) has the likely cause and the remaining option.

**Test.** The script `overloading_feed_delays_queries`, which is expected to fail.
