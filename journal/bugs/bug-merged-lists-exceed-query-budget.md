# All attribution models of a bot exceeded the query budget

**Found by** a tester.

**How it showed.** Seven models over ten million events of 200 types got 413 under a limit of 4 GB.

**Cause.** The known issue blamed the state of each conversion, but that was 130 MB of 2,070. Markov and Shapley merge one run for each piece, and a merge swapped its output into the place of
a run. Each of 200 buffers thus grew to the size of the merged list. Eight parts would not have fitted in any case, and the scan then starts again on one thread.

**Fix.** A merge takes the unused buffer that fits best, many pieces list fewer rows each, and a bot has no more parts than fit the budget. [The journal](../bot-attribution.md#memory) has the numbers.

**Test.** `test_attribution_of_every_event_of_bot_is_answered`, `repeated_merges_of_many_runs_keep_few_buffers_of_the_merged_size`.
