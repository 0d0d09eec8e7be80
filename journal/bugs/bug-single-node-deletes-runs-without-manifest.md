# A missing manifest got intact runs deleted

Found by an independent model test of disks and clocks. On one node, restoring the manifest came too late.

**Cause.** Any directory without a manifest was taken for an unfinished copy.

**Fix.** A copy marks its directory as incomplete. Other directories stay until a healthy store supersedes them.

**Test.** `a_single_node_keeps_the_runs_of_a_store_without_a_manifest`.
