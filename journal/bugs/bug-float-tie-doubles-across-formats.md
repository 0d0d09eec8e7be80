# A float had another spelling in Parquet than in CSV

**Found by** an independent model test of an analyst's week. The float32 18.1015625 was 18.101563 from Parquet and
18.101562 from CSV, so its event counted twice.

**Cause.** Of two shortest spellings that are equally close, Rust writes the one further from zero, and NumPy the even
one.

**Fix.** Ties round to even (`formats/src/parse/float.rs`). The reload check knows the other spelling.

**Cost.** A file with such a float that 0.3.0 loaded is refused when it is loaded again.

**Test.** `any_division_of_rows_gives_the_same_events_in_every_format_and_path`.
