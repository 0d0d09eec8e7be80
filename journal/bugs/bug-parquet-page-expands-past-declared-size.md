# A small Parquet body ended a node

**Found by** a model's reading of the Parquet library. It was a documented limit.

**Symptom.** A page of framed LZ4 that declared 10 MB and held 1 GB of zeros took a node with `--memory-limit 400MB` past 600 MB.

**Cause.** The library decompresses gzip, Brotli and framed LZ4 to the end before it compares the size. The check of declared
sizes applied to each page alone, and let a header pass whose fields were in another order.

**Fix.** Before a row group of a body or an S3 object is read, its page headers are parsed, and pages of these three codecs are
decompressed into nothing up to their declared size. The declared sizes of all pages count towards the limit of a body. A header
with a repeated or mistyped field is refused, since the library would read other sizes from it.

**Not chosen.** The library exports neither its page headers nor a way to replace a codec.

**Cost.** A node decompresses these pages twice. It was not timed. Snappy, zstd and raw LZ4 are unaffected, as are local files.

**Test.** `a_page_is_not_decompressed_past_its_declared_size`; the script also covers LZ4.
