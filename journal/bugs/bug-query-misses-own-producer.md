# A query missed the events of its client's producer

**Found by** a tester of the clients.

**How it showed.** After `with client.create_producer(...)`, five of five queries lacked the event.

**Cause.** Only `ingest` recorded the sequence of its batch.

**Fix.** The function that sends every batch records it. The record is now safe against concurrent threads, of which one could overwrite a later sequence.

**Test.** `test_query_after_producer.py`.
