# Four regressions of load schemas, HTTP/1.0 buffers and full groups

**Found by** an independent model test of those fixes. Each name is a script.

| script | cause | outcome |
|---|---|---|
| `concurrent_column_splits_open_load` | A batch added the property `Cost ($)` while an open load filled its own `cost` from that column, so later slices went elsewhere. | Fixed: the load gets 409, as for any other spelling that appears meanwhile. |
| `slow_http_1_0_download_is_cut` | A reader below about 40 KB/s shows no progress for 30 s, and the timeout was unconditional. | Fixed: it is aborted only if another response was refused meanwhile. |
| `one_full_replica_beside_dead_one_stops_feed` | A dead replica counted like a full one. | Fixed: only full replicas count. If that one fills further, visibility waits for the dead one or its replacement. |
| `new_columns_of_feed_starve_load` | Each new column of the dataset moves the indexes of the load's own, and the replicas prepare it again. | Fixed: see `bug-new-columns-of-feed-starve-load.md`. |
