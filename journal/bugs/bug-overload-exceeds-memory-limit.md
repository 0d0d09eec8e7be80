# An overloaded node exceeds a small memory limit

**Found by** a tester. It is open.

**How it shows.** 200 clients beside loads and erasures took a node of 400 MB to 488 MB. With 41 properties and breakdowns of a million groups, debug builds on an overloaded
machine reached 730 to 786 MB, and 480 to 526 MB with four query clients.

**Cause.** Unknown; no heap profile was taken. [Merges of wide rows](bug-wide-batch-exceeds-memory-limit.md) are not its main part, since smaller blocks changed little.

**Test.** `resources/test_mixed_load_under_small_limit.py`.
