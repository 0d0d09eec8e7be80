# A new leader declared running nodes down

**Found by** a run on 300 machines, in which the leader was killed under the full feed.

**How it showed.** Within 12 s its successor declared 55 running nodes down.

**Cause.** It is inferred from the code, and reproduced only in memory. Nodes that failed two probes of one second together were taken for a lost zone, and got no long probe. A heartbeat
that took over a second also counted as undelivered, so a slow node reported itself as cut off after 10 s. An election makes many nodes slow at once.

**Fix.** The long probe is skipped only for a zone in which five sampled nodes are silent while another zone answers, and for a voter that does not answer Raft either.
A heartbeat that is accepted within 6 s counts as delivered.

**Cost.** Several silent nodes of a live zone are declared down after about 10 s instead of 5 s, at most 256 at a time.

**Test.** `a_change_of_leader_evicts_no_overloaded_node`, with 300 catalogs.
