# After a rename, a handed report hides a token's own objects

**Found by** an independent model's test of recent fixes.

**How it showed.** An administrator saved a report under the new spelling of a row filter whose objects were under the old one. Its tokens then listed only that report, and got 404 when they revoked a link. In 0.5.0 they never shared the old objects.

**Cause.** A token uses the other spelling only while its own has no object, and the suffix of a handed name is not resolved.

**Fix.** For a token without a filter, the suffix of a report, dashboard, table or view is resolved like the filter of a token, so one filter keeps one namespace. Preferring the old spelling
for tokens instead would have hidden the handed object. A restore keeps every name, since a backup of 0.5.0 can have one name under both spellings.

**Limit.** A suffix that is a hash does not tell its filter, and is taken as it is. So is the name of a report that is saved with `is_unchecked`.

**Test.** `test_handed_report_hides_namespace.py`.
