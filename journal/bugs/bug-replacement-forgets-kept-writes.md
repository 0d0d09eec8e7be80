# A range replacement forgot the writes that it kept

**Found by** an independent model test of the write history.

**How it showed.** A file or a batch was committed into the range of an open replacement, which rightly kept it. A later write of the same events was neither refused nor dropped.

**Cause.** The commit removed the whole range from the write history, although it deletes only the events of its base.

**Fix.** An open replacement collects the history of the later commits, and its own commit adds that back.

**Cost.** An open replacement holds a second history.

**Test.** `test_replacement_forgets_kept_writes.py`.
