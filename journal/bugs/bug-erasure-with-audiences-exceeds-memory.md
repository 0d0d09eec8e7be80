# An erasure was copied once per audience

**Found by** an independent model test of tables and access.

**Symptom.** After an erasure of 150,000 users beside 40 audiences, a restarting node and the voters that sent it the
catalog's state exceeded their `--memory-limit` of 512 MB.

**Cause.** The commits of one erasure share their list of users in memory, but serde wrote and read it once for each.

**Fix.** The state is encoded with the list only in the last commit, that of the dataset, and decoding shares it again.
The layout of the checkpoint is unchanged.

**Cost.** None known. A checkpoint of an earlier release still has every copy, and decodes them all once.

**Test.** `an_erasure_is_encoded_once_for_all_tables`.
