# One stored batch absorbed every equal batch with offsets

**Found by** a tester of the clients.

**How it showed.** Release 0.5.0 stored a batch at offset 0. After the upgrade, equal batches at the offsets 1 to 3 were acknowledged, and added nothing.

**Cause.** A batch with a key repeats an equal one without, and nothing records that a stored event has already stood for another key.

**Fix.** A batch that continues from a stored offset gets a source of its own, like a Kafka message, and so repeats no batch with other offsets or none. One in which every `from` is `null` keeps the
rule, since a client that adopts offsets may resend its last batch. No replica changes.

**Cost.** A stream that release 0.5.0 has stored counts again from its second batch if it is read under another source, as one of this release does. So does a later batch that is sent again without its offsets.
The first batch of each partition or source can still be absorbed.

| Option | Why not |
|---|---|
| No batch with offsets repeats one without | A client that adopts offsets would double its last batch. |
| A stored event stands for one key only | A dropped row leaves no record, so each replica would have to store which key an event has absorbed. |

**Test.** `test_offsets_after_keyless_batch.py`.

**A regression that was kept.** A tester found that a batch which had a `from` doubles if it is resent without one after a move, which 0.5.0 counted once: `kafka/test_offsets_resent_after_move.py`. Undoing the fix would lose events again.
