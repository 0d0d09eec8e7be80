# The reload check waited for a paused node

**Found by** an independent model test of the fixes to the input. With one node of six paused, a live batch with a date in a
property took 10 to 11 s on a healthy node, until the paused node was declared down.

**Cause.** The lookup of [the reload check](bug-known-13-reload-sample-misses-old-rows.md) asked one replica at a time, with the
bulk RPC timeout of 120 s and no hedge.

**Fix.** It uses the hedging of log reads. A replica that fails a probe races with the next after about 0.5 s, and later lookups
ask it last. One that answers its probes is awaited for 2 s, or up to 12 s while publication lags.

**Cost.** A slow lookup may run on several replicas. The response of an abandoned request stays pinned until it expires.

**Test.** `an_event_lookup_fails_over_from_silent_replicas`.
