# After a rename, a handed report hides a token's own objects

**Found by** an independent model's test of recent fixes.

**How it showed.** An administrator saved a report under the new spelling of a row filter whose objects were under the old one. Its tokens then listed only that report, and got 404 when they revoked a link. In 0.5.0 they never shared the old objects.

**Cause.** A token uses the other spelling only while its own has no object, and the suffix of a handed name is not resolved.

**Open.** Every handed name would have to be resolved, in HTTP and SQL. The earlier bug hid all of an advertiser's objects after any rename, so its fix stays. Handing objects under the old spelling avoids it, and an administrator can revoke the link.

**Test.** `test_handed_report_hides_namespace.py`, an expected failure.
