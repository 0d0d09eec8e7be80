# After an upgrade, a feed made the dataset refuse its nightly file

**Found by** an independent model test of input and upgrades.
Once a batch with `userId` and `cost` had arrived, every file with `Cost ($)` was refused, although both had always filled `cost`.

**Cause.** The first write after an upgrade recorded the source column of a property, and every entry bound loads.

**Fix.** A live batch records no column for a property that unrecorded columns may have filled, so the first load does. If that load
has the property's own name, its entry refuses nothing: the same two files are accepted in the other order.

**Cost.** For such a property, the first load with `Cost (€)` joins the `Cost ($)` of a feed or the `cost` of a file, as in 0.3.0 and in
`column_joins_property_of_export`. Of two nightly files with `Cost ($)` and `Cost (€)`, the second still needs `--rename`: nothing
distinguishes it from a new file.

**Tests.** `feed_makes_nightly_file_refused_after_upgrade` and `a_feed_that_may_predate_a_source_column_is_accepted`.

**Open.** `second_punctuated_file_is_refused_after_upgrade` shows the refusal of the second file, and is expected to fail.
