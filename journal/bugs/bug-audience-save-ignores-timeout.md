# Saving an audience ignored the timeout of its query

**Found by** reading the code.

**Symptom.** The save ran for as long as its scans took, whatever `timeout` the query had.

**Cause.** `UserListing` sends its rounds itself, and only `Coordinator::query` applied the timeout.

**Fix.** A `timeout` in the query limits the whole listing. Without one, each round of pages has the default of 60 s, so that a
large audience needs no option.

**Cost.** A save whose query names a short timeout now gets 504.

**Test.** `saving_an_audience_ends_at_the_timeout_of_its_query`.
