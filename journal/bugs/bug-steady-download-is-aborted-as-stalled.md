# A slow download was aborted as stalled

Found by an independent model test of the fixes to exports. `export` failed at 100 kB/s per connection while other
downloads waited. The admission of exports had introduced this.

**Cause.** Progress was measured in chunks, and a chunk was a whole row group.

**Fix.** Chunks have at most 256 KiB.

**Test.** `checks/regressions/availability/steady_download_is_aborted_as_stalled.py`.
