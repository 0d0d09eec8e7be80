# A restore through a cut-off node overwrote events

Found by an independent model test of the operator's tools. The first node in `--url` had not seen the dataset's events, so
`restore` took it for empty and replaced their values through the other nodes.

**Cause.** The check for events was a count at whatever snapshot one node had.

**Fix.** It counts in a snapshot that has every acknowledged commit. A load that commits [during the restore](bug-repeated-restore-overwrites-loaded-events.md)
is still replaced where identities are equal.

**Test.** `checks/regressions/cluster/restore_through_cut_off_node_overwrites_events.py`.
