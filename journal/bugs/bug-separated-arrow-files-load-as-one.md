# Of two Arrow files with a newline between them, one was lost

**Found by** a tester.

**How it showed.** The load succeeded. Parquet had the same check.

**Cause.** A boundary was two magic numbers with nothing between them.

**Fix.** After the last block of an Arrow file, any magic number is an error. In Parquet, four bytes may also be part of a Bloom filter or of statistics, so it takes two within 16 KiB, of which the first follows the length of a footer. That still lost one of two Parquet files that were further apart, so one magic number suffices if the length before it leads to the first fields of a footer.

**Test.** `test_separated_binary_files.py`.
