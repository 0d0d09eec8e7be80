# HTTP writes ignored unknown query parameters

**Found by** an independent model test of the clients.

**How it showed.** `POST D/deletions?dry_run=true` deleted, and `POST D/events?timezone=Asia/Tokyo` stored UTC.

**Cause.** Each handler parsed the parameters that it knew, and most ignored the rest.

**Fix.** One middleware refuses, for every `POST`, `PUT`, `PATCH` and `DELETE`, a parameter that the OpenAPI document does not list for that route.

**Cost.** A program that adds a parameter of its own to a write gets 400.

**Test.** `writes/test_unknown_query_parameters.py`.
