# A producer was refused the rows that Python's `load` had created its dataset from

**Found by** an independent model test of the clients.

**How it showed.** After a load of `user_id`, `eventId` and `$os`, every batch with those keys got "unknown column".

**Cause.** `eventId` made the load name the property `os`. A producer sends `event_id`, so its `$os` was not converted.

**Fix.** If the id is a frame's only restyled column, its new properties keep their spelling, which both writers match. Keeping the id's key
in the producer was rejected: the first row of a batch decides which key is the id, and events need not all have the same one.

**Limit.** The command line still names that property `os`, as 0.3.0 did, and a producer must then send that name.

**Tests.** `a_header_keeps_the_spellings_that_its_writers_need`, and `producer_is_refused_after_python_load`.
