# The files of one load read a field differently

**Found by** an independent model test of public reports. `1.250` was 1250 in one part and 1.25 in the next.

**Cause.** Each file had its own evidence.

**Fix.** The surveys of all files with the same delimiter are joined. Separate commands, S3 objects and HTTP bodies are
still read separately; the reload check refuses a row in its second reading.

**Cost.** The first ambiguous value makes the load read all its files once more. Files with opposite date orders need
separate loads.

**Test.** `all_files_of_a_load_settle_a_value`.
