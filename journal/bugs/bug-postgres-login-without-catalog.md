# A node without the catalog refuses a valid token as a wrong password (open)

**Found by** [the promise check](../promise-check-0.6.0.md).

**How it shows.** During the restart of a secured node, a login over the PostgreSQL protocol gets 28P01, and the audit log a 401. HTTP gives 503.

**Cause.** `refuse_connection` turns every error of the authentication into `unauthorized`.

**Possible fix.** Keep the error's code. It was found after the last change of the release, and not tried.

**Test.** `access/test_postgres_login_without_catalog.py`.
