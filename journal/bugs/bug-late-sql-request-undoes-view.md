# A late copy of an SQL request undid a later change of a view

**Found by** an independent model test of the clients.

**How it showed.** A client saved a view, failed over, and saved a second version. The first request then arrived, and the view was the first version again.

**Cause.** Clients repeat `POST /v1/sql`, but neither sent nor honoured `Idempotency-Key`.

**Fix.** Both clients send a key. Each statement of the request derives its own, and changes a view through `ApplyOnce`.

**Cost.** A keyed drop of an absent view is a commit.

**Test.** `python_client/test_late_view_change.py`.

**Limit.** A tester found that the repeat of a request which creates and then drops dependent views gets 400, and that the key does not cover `variables`. Neither changes a view.
