# Of two concatenated Arrow files, only the first loaded if the second was larger

**Found by** an independent model's test of recent fixes.

**How it showed.** Files of 1,000 and 1,100 rows gave 1,000 events, and success. 0.5.0 has it too.

**Cause.** The search for a boundary began after the footer's blocks, which then enclose it.

**Fix.** It begins there only if the last block is where the footer says. Otherwise the whole file is searched.

**Test.** `test_larger_second_arrow_file.py`.
