# A feed of batches starves a wide batch

**Found by** a tester. It is open.

**How it shows.** Under a limit of 400 MB, a batch of 170,000 rows and 75 properties got 429 in eight of ten attempts beside four senders of 15,000 rows.

**Cause.** `BodyReservation::grow` admits a body above the free memory only as the sole one that is not tiny. A refused body neither waits nor holds later ones back.

**Test.** `resources/test_large_batch_beside_feed.py`.
