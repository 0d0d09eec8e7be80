# A refused part left its types

**Found by** an independent model test of recent input fixes.
A part with the price `free` was refused for its date order. The corrected part then committed `price` as a `string`.

**Cause.** [A fix](bug-failed-part-refuses-corrected-file.md) made `load-add` compare its readings only after staging its slices.

**Fix.** That change is undone, so the part is refused before it stages anything.

**Cost.** `failed_part_refuses_corrected_file` is open again.

**Test.** `refused_part_leaves_its_types`.
