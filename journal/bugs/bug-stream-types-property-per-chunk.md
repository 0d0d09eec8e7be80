# A slow stream stored the text `1.10` as `1.1`

**Found by** a model's search for other readings that depend on the speed of a stream.

**Result.** `beta` and then `1.10` in an `unknown` property were both text if they arrived together. Otherwise the second became `1.1`.

**Cause.** `ingest` reads the schema once, and the first value of each chunk typed the property again.

**Fix.** A stream keeps the type that its first value gave the property.

**Tests.** `the_first_value_of_a_stream_types_a_property_for_all_chunks`, and
`checks/regressions/input/stream_types_property_per_chunk.py`.
