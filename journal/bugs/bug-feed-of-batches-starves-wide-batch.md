# A feed of batches starves a wide batch

**Found by** a tester. It is open.

**How it shows.** Under a limit of 400 MB, a batch of 170,000 rows and 75 properties got 429 in eight of ten attempts beside four senders of 15,000 rows.

**Cause.** `BodyReservation::grow` admits a body above the free memory only as the sole one that is not tiny. A refused body neither waits nor holds later ones back.

**Options,** rejected on paper. The batch reserves nearly the whole budget, so it must run alone. If a refused body holds later ones back, concurrent large batches or slices
starve the feed instead. If refused bodies wait in order, they keep their share of the upload budget, and single events wait behind them.

**Test.** `resources/test_large_batch_beside_feed.py`.
