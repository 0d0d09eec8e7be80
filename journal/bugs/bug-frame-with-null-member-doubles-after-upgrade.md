# A frame with a null member counts twice after the upgrade

**Found by** a tester who compared the bytes of random Polars frames with those of the client of 0.5.0.

**How it showed.** A frame without ids has a struct with a member of the type Null, and a text member with nulls. Release 0.5.0 has loaded it. The same load after the upgrade doubles its events with `append`, and is refused without.

**Cause.** `convert_to_table` copies such a column to remove its offset, also if it has none. The copy has other unused bytes, on which the ids of 0.5.0 depend.

**Fix.** Only the chunks that have an offset are copied. That gave the bytes of 0.5.0 for about 3,000 random frames.

**Test.** `upgrade/test_frame_with_null_member.py`.
