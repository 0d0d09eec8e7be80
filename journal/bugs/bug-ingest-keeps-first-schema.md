# A running `ingest` kept the type that it had given an untyped property

**Found by** an independent model test of the clients.

**How it showed.** A load made `version` a `string` while a stream ran. The stream's `1.10` was then stored as `1.1`, and counted twice when its input was sent again.

**Cause.** `ingest` reads the schema once and parses on the client. The node converted the parsed number to text.

**Fix.** A node refuses a client-parsed batch that has numbers or booleans for a `string` property. `consume` reads the schema again, and `ingest` stops and asks for its input again.

**Limit.** A property `eventId` that is declared while a stream runs is still read as its `event_id`.

**Cost.** Such a stream stops.

**Test.** `input/test_stream_after_widening.py`.
