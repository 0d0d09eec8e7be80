# Computed properties that no query used kept the column cache

Found by a tester, from reading the code. After 14 queries with different regexes, ten executions of an unrelated query read
1,200 MB from disk, against at most 90 MB before, and that never recovered.

**Cause.** The mapping of a computed property, and the summaries of a section, were evicted last however long they were unused, up to
three quarters of the cache. Any query can create more of them. They also stayed after their slot was gone. And a section with
eight summaries refused a ninth.

**Fix.** They are ranked by [their use](../cache-admission.md), with more weight from the second use on. A value without a slot is evicted first.
A section in a file replaces its least recently requested key. Only the filters for late events are still evicted last: a section has one at most.

**Tests.** `checks/regressions/resources/test_derived_columns_displace_cache.py`, `crates/storage/src/cache/tests.rs`, and
`a_section_in_a_file_grants_any_number_of_summaries`.
