# A live batch of midnights doubled its events

**Found by** an independent model test of an analyst's week. 48 events, sent by the hour and then loaded, gave 50.

**Cause.** A batch of only midnights became dates.

**Fix.** See [the split of one file](bug-midnight-timestamps-split-one-file.md).

**Cost.** The same.

**Test.** The same.
