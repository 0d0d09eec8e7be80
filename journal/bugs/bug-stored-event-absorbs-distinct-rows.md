# One stored event absorbed any number of distinct rows of standard input

**Found by** an independent model test of the clients.

**How it showed.** A file had one view without a page. A batch of three views of that second, with three pages, added nothing.

**Cause.** Matches were counted for each source, and each distinct row of a stream is its own source, as is each Kafka partition.

**Fix.** Within one segment, a stored event stands only for rows that have the same values, whatever their sources. Equal rows choose first.

**Cost.** A second pass over the ties of a segment that has several sources and may repeat a file.

**Limit.** Rows of different segments can still repeat one event, since nothing stored records that it has been matched. So can those of a stream that commit between a load's probe and its commit.

**Test.** `test_stored_event_matches_one_row.py`.
