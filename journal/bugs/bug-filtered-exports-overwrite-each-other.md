# Exports with different row filters overwrote each other

Found by an independent model test of the connectors. One advertiser's events then lay under the path that was printed for another.

**Cause.** The checksum in a file's name covered only the command's options.

**Fix.** It covers the token's row filter too.

**Test.** `checks/regressions/operations/test_filtered_exports_overwrite.py`.
