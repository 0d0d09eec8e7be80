# A rolling restart failed queries

Found by an independent model test of the operator's tools. It is [the status that was clean too
early](bug-status-counts-replaying-replicas.md), with default settings and a live feed.
