# Purges during an open replacement multiplied the disk use

Found by an independent model test of the write path. Each purge left another copy of the dataset on every disk.

**Cause.** A store retains every layer above its floor, which the replacement or a pin holds down.

**Fix.** A purge waits while a snapshot before its deletion is retained in that way. It could not have removed the bytes.
Base swaps wait too: with only purges deferred, the test's runs still grew fivefold.

**Cost.** The rewrite starts only after the load or the pin has ended. Merges after loads still retain their inputs.

**Test.** `erasures_during_an_open_replacement_do_not_multiply_the_runs` in `crates/cluster/tests/data_plane/purges.rs`.
