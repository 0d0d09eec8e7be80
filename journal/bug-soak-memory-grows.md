# A node's memory grew during the soak

Open. **Found by** the `soak` of the promise check at 5e54b22.

**How it showed.** The busiest node had a mean of 347, 515, 620 and 735 MB in the four quarters, and the check allows 1.3 times the second.
Disk use, files and descriptors were flat, and no answer was wrong. At 6a24bde the means were 332, 563, 583 and 571 MB.

**Cause.** Not determined. Other work raised the machine's load average from 65 to 265 during the run.

**Test.** That procedure.
