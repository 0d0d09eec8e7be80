# Scheduled files counted against no budget

**Found by** reading the limits of schedules.

**How it showed.** It was documented, and not reproduced: four files of 256 MiB could be in memory beside `--memory-limit`.

**Cause.** A file is uploaded in one request, and was collected without a reservation.

**Fix.** Its buffer is reserved in the memory of queries before it grows. A run that finds that memory taken is repeated.

**Cost.** Under a limit of about 1 GB, the largest file is a quarter of the limit.

**Test.** `a_file_counts_against_the_memory_of_queries`.
