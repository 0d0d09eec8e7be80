# S3 objects and the parts of a load read one field in two ways

**Found by** a model's review of [part files](bug-part-files-read-differently.md). In one commit, `1.250` was 1250 in one part and 1.25 in
the next, and `120.0` two labels.

**Cause.** Each process knew only its own rows.

**Fix.** Objects can be read again. A node stops at the first value that other rows settle; the command then has all objects surveyed,
and sends the joined survey with each remaining object. The files of `load-add` are on other machines, so each part records in the
catalog how its CSV files read such values, and what they prove (`formats/src/parts.rs`). A part that contradicts an earlier one is
refused.

**Cost.** An S3 load with such a value downloads its objects once more. `load-add` reads CSV files twice, and may need an option that
one `load` of the same files does not. Parts that a program stages over HTTP are not compared; other formats [now are](bug-parts-omit-readings.md).

**Test.** `a_joined_survey_gives_separate_readers_the_readings_of_one_load`, `parts_conflict_only_if_one_overturns_a_reading_of_the_other`,
and the script `parts_of_load_read_differently`.
