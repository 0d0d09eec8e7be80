# A grown copy of a sole voter replaced the original cluster's history

**Found by** a model's reading of [the earlier fix](bug-moved-sole-voter-resumes-on-former-machine.md), and then reproduced. A
cluster of one and a copy of its disk each grew to three nodes. Two restarted voters of the original had the copy's nodes in
`--join`. They then answered with the copy's events, and their own acknowledged batch was gone.

**Cause.** Both clusters had one id, and a node adopts any newer membership of its cluster.

**Fix.** When a cluster grows from one voter to several, its leader appends a random *branch id* to a list in the catalog. Each node
saves the list, and every request carries it. A request is refused unless one list is a prefix of the other. So an old disk of the
same history is still heard, and a copy that has not grown still learns that it has diverged. An existing cluster gets an id at its upgrade.

**Limit.** A cluster draws no id after a quorum override, which may have lost one that returning nodes have. A node is not
protected in the moment between a growth and the arrival of its id.

**Cost.** About ten bytes per request for each growth; the effect on speed was not measured.

**Tests.** `crates/catalog/tests/cluster/branches.rs`.
