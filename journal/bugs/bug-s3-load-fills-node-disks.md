# An S3 load filled the nodes' disks

**Found by** an independent model test of connectors.

**Symptom.** Each node had 400 MiB free, and each object 144 MB. The load failed with "No space left on device" or 413.

**Cause.** A node compared each object with half of its free space and reserved nothing, while it copied four at a time.

**Fix.** A copy reserves its size until its mapping is dropped. It waits, in the order of the requests, until all copies
together fit half of the free space. Only an object that does not fit alone is refused.

**Cost.** Fewer objects are read at a time on a small disk. A finished copy counts twice, since it has also reduced the free space.

**Test.** `a_copy_waits_until_the_others_leave_room`.
