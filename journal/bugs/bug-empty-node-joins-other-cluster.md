# An empty node joins another cluster through a reused address (open)

**Found by** the project's check of promises, whose clusters reused ports, and reproduced by the script.

**No fix exists** without an input that names the cluster. An empty directory has only its options. If one address of `--join`
answers and the others are silent, the node may be an emptied member of a cluster that has lost another node, which must rejoin
unaided, or the address may have passed to another cluster. Both give the same messages. Requiring a majority of the list would
refuse the first case. `--cluster-id` or a secret per cluster supplies that input, and a list whose nodes name two clusters is refused.
