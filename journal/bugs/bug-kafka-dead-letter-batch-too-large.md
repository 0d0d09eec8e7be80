# Small dead letters were refused as too large

Found by an independent model test of connectors.

**How it showed.** Under a broker limit of 256 KiB, 2,000 dead letters of 400 bytes failed every run, or lost their keys
and headers.

**Cause.** The limit applies to a record batch, and librdkafka fails every message of a refused one. The error was taken
as that of one message.

**Fix.** A refused message is sent again by a producer that puts one message in each batch. Only its refusal cuts the
value, to 64 KiB and then to 1 KiB.

**Cost.** A second producer, and one request per message of a refused batch.

**Test.** `dead_letters_of_a_refused_record_batch_are_sent_whole` in `crates/userseq/tests/commands/consume/faults.rs`.
