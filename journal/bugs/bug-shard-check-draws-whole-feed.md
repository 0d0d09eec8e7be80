# A shard's check drew the whole feed

Found by the run on 300 machines (S6). `bench-verify --shard` took 17 to over 30 minutes and 3.5 GB on each, and a bot's shard did not fit in 4 GB.

**Cause.** Every machine drew the user of every row of the feed, and kept its own rows in hundreds of thousands of tiny batches. The reference held
each event of a bot in 181 bytes.

**Fix.** A shard is a range of users, whose rows a bitmap finds. Only their positions are kept, and the reference's rows are smaller
([measurements](../benchmark-checks.md)).

**Test.** `a_filter_finds_every_row_of_its_shards_and_examines_few_others` in `crates/generator/src/shards.rs`.
