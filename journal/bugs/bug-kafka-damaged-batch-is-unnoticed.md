# A damaged Kafka batch is unnoticed

Open. **Found by** a model review of librdkafka's defaults, after an independent model test of the connectors saw `--until-end` hang on
a corrupt gzip batch.

**How it shows.** A byte of an uncompressed batch changes on the broker's disk, and the event is stored with the changed value. A gzip
stream that lacks its end is fetched again without a message. Bytes that are no gzip, Snappy, LZ4 or zstd stream at all are an error.

**Cause.** librdkafka verifies the CRC-32C of a batch only with `check.crcs=true`.

**Tried.** With that property in `--kafka-config`, both cases end with an error that names the checksum. It belongs in
`DEFAULT_PROPERTIES`. A build with it failed 9 of the 11 original Kafka reproduction scripts, whose broker writes 0 as every checksum.
The fault is that broker's, but those scripts are kept outside this repository and must pass, so the default was not changed.
That broker must compute checksums first; the new script has the function.

**Test.** `kafka_damaged_batch_is_unnoticed` is expected to fail.
