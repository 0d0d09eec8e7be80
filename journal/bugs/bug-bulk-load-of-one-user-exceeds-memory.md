# A bulk load of one user exceeded the memory limit

**Found by** an independent model test.

**Symptom.** A node with `--memory-limit 400MB` passed 600 MB while it prepared ten million identical rows of one user, and again
after each restart. A second load of a bot with unique URLs did too.

**Cause.** A load numbers identical rows itself, so no key divided them, and it decoded them at once. So it did with rows of one
`event_id`. It also read all staged slices of a hash range into memory, and no hash range divides a user.

**Fix.** When sampling cannot divide a time slice, the copies of its most frequent event are resolved from the encoded slices
(`storage/src/build/copies.rs`). Rows without an id are numbered in 32 passes, and then divide by occurrence. Of rows with one id,
only the first and its first conflict are decoded; the others are counted. Slices beyond the memory of a job stay in their staged
files, and the build reads their columns as it needs them.

**Not chosen.** Dividing the copies by input position would break the order of occurrences between blocks across event types.

**Measured** with ten million rows, a limit of 400 MB and a development build on an overloaded machine. Each cell is the seconds and
the peak of anonymous memory in MB.

| rows | load | second load | backup | restore |
|---|---|---|---|---|
| identical | 18, 85 | 127, 87 | 153, 167 | 14, 224 |
| one `event_id`, unique URLs | 37, 319 | 33, 332 | 0, 153 | 0, 153 |
| unique URLs, shuffled times | 234, 324 | 253, 359 | 71, 340 | 44, 442 |
| unique URLs, one timestamp | 402, 327 | 515, 349 | 896, 340 | 53, 387 |

**Cost.** Unique strings that exceed memory and are not in time order are read from disk once for each run. Held in memory, a release
build loaded the third bot in 36 s, with 577 MB.

**Test.** `loads_divide_the_copies_of_one_event` and `loads_divide_the_copies_that_keep_their_occurrences`. The script
`bot_cannot_be_reloaded_or_restored` gave the table.
