# One query over all columns spoiled the warm-up for a week

**Found by** reading the code.

**How it showed.** It was not reproduced on a cluster. The share no longer fits the cache with all columns, so the node reports no user as warm, and no share moves to it freely.

**Cause.** A column counted as used after one read, without a frequency.

**Fix.** Each pass of the warm-up counts the columns that were read since the last one. A column needs a sixteenth of the highest decayed count.

**Test.** `one_query_over_all_columns_adds_none_to_those_of_the_usual_queries`, which covers the rule and not its effect on a node.
