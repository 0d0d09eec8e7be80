# The reload check missed an acknowledged batch

**Found by** an independent model test. A row that was sent again in another spelling within a second counted twice.

**Cause.** The lookup read only the published snapshot.

**Fix.** It asks the leader for the newest commit, and also reads the dataset's segments above the snapshot from their holders
(`cluster/src/log/unpublished.rs`). It waits for the next snapshot only behind a load or a deletion, or behind more than 128
segments, 131,072 events or 16 MiB. Always waiting was simpler, but allows a sequential client one batch per epoch.

Two writes that overlap in time can still both succeed. Each is then stored as it was sent, and neither was acknowledged first.

**Cost.** A write with such rows needs a round trip to the leader, and decodes the unpublished events of its dataset. It fails
with 503 if it has waited 5 s for a snapshot.

**Test.** `an_event_lookup_finds_every_acknowledged_commit`.
