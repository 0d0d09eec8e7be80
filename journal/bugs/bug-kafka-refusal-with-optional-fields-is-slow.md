# A refused field among many optional ones slows the Kafka consumer

**Found by** an independent model test of the consumer. With 16 optional camel-case fields, and a refused field in 1% of the messages,
`consume` reads about 1,000 messages a second, a fifth of its rate with fixed fields. No event is lost.

**Cause.** `find_refused_messages` makes one sequential request per distinct set of columns, and almost every message has its own.

**Open; no fix was tried.** A fix could omit the columns that an earlier request has accepted. It must keep the order of the requests,
since each may record a property's first column.

**Test.** `kafka_refusal_with_optional_fields_is_slow`, an expected failure.
