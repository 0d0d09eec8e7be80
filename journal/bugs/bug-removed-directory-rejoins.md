# A removed directory rejoined once its address had been reused

Found by an independent model test of disks and clocks. After an empty node had joined at a removed node's address, the removed
directory started there, became `up` and evicted its successor.

**Cause.** A registration marked every earlier member at its address as replaced, also a removed one. The catalog forgets
replaced members, and admits an id that it does not know.

**Fix.** Nodes register with a new command, since voters must replay the old one unchanged. A removed member keeps its record
and only loses its address. Its directory is then refused, and `/v1/ready` says why.

**Limit.** Ids that an earlier release has already forgotten can still rejoin.

**Cost.** The catalog keeps one record for each removed directory.

**Test.** `removed_directory_stays_out_after_its_address_was_reused` in `crates/catalog/tests/cluster/recovery.rs`.
