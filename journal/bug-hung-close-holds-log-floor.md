# A hung `close` holds the log floor

Open. **Found by** an independent model test of the detection of hung disks. One `close` of a run blocked. After 100 s the node was still up,
and the log had every segment since.

**Cause.** `DiskCounters` does not count the drop of the file in `LocalFile` or `LocalReader`. No fix was tried. Counting each kind of operation
has now missed one three times, so a bound on a replica's progress may be the better fix.

**Test.** `hung_close_holds_log_floor` is expected to fail.
