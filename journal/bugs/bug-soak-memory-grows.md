# A node's memory grew during the soak

A run of 600 s passes since the allocator is [tuned without an explicit limit](../background-budget.md#memory). **Found by** the `soak` of the promise check at 5e54b22.

**How it showed.** The busiest node had a mean of 347, 515, 620 and 735 MB in the four quarters, and the check allows 1.3 times the second.
Disk use, files and descriptors were flat, and no answer was wrong. At 6a24bde the means were 332, 563, 583 and 571 MB.

**Cause.** Not determined. Other work raised the machine's load average from 65 to 265 during the run, but that guess was wrong. Two more
runs, side by side while the load average fell to 20, failed alike: 394, 503, 639 and 691 MB at e631f09, and 320, 487, 615 and 659 MB at 0637e08.
So no commit after 0637e08 causes it. Whether the memory levels off in a longer run is unknown.

**Test.** That procedure.
