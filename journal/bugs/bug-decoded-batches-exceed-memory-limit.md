# Decoded bodies counted against no budget

**Found by** an independent model test of stress.

**Symptom.** Four valid Parquet bodies of 190 KB, with 13 million rows each, took a node with `--memory-limit 1GB` past 1.5 GB.

**Cause.** The upload budget counted the bytes that were sent. Only the number of threads bounded the decoding.

**Fix.** A live batch, a slice of a load and a table reserve memory while they are decompressed and decoded, and hold it until
they are stored. All share half of the memory limit. A body that exceeds this alone gets 413, and one that finds it taken gets 429.
A refusal releases its share under the lock, so one of several competing bodies always finishes. Small bodies have an eighth more,
so that a bulk load cannot starve a feed.

With eight bodies near the new limit at once, the peak was 420 MB under a limit of 1 GB, and 328 MB under 400 MB.

**Cost.** The largest body now depends on the memory limit: about four million rows without properties for each GB. A body that
gets 429 has been partly decoded in vain.

**Remaining.** The budget counts a batch of up to 65,536 rows after it is decoded.

**Test.** `decoded_bodies_share_a_budget`.
