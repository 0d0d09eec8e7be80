# Repair skipped the finished parts of an open load

**Found by** an independent model test of leads from a reading of the code.

**How it showed.** After three disks were replaced in turn, each with a clean status, the commit found no copy of a finished
part.

**Cause.** Replicas fetched staged slices only once a load was sealed.

**Fix.** Each node copies the finished parts that its partitions lack: at its start, after a change of the placement, and
periodically. The status counts a replica as no copy meanwhile.

**Cost.** A move also copies the staged rows of open loads, unthrottled, which the commit would otherwise do.

**Test.** `the_finished_parts_of_an_open_load_outlast_the_replacement_of_every_disk` in
`crates/cluster/tests/data_plane/loads.rs`.
