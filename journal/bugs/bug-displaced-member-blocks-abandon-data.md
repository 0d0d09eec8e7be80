# A displaced member without data blocked `abandon-data`

**Found by** an independent model test of b24afb37, which caused it. No release has it.

**How it showed.** `abandon-data` failed halfway with 503 at every attempt, naming a member that had lost its address and held nothing.

**Cause.** The fetch of a load's slices awaited every displaced member, while `abandon_data` requires only those that the catalog refers to.

**Fix.** `list_displacement_failures` applies the same condition, `CatalogState::refers_to`.

**Test.** `displaced_member_blocks_abandon_data`.
