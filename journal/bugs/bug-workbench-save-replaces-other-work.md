# Save replaced a report, table, audience or link that somebody had just created

- **Found by:** An independent model test of the workbench.
- **Symptom:** The button read Save, and the other item was gone. The Saved page also showed a link whose creator was
  revoked, and the Cluster page told a reader that no query was slow while that of another caller was.
- **Cause:** The page judged by a list that it had loaded earlier, and the API could only create or replace. `has_link`
  ignored revocation and expiry. A reader sees only their own queries.
- **Fix:** With `If-None-Match: *` the catalog refuses to replace: reports and links by their version, tables by the new
  change `CommitNewTable`. The page sends it unless its button reads Replace. Requests without it replace as before.
  `has_link` is true only for an active link, and the Cluster page says whose queries it lists.
- **Notes:** A table is refused at its commit, after the upload.
- **Tests:** `crates/workbench/tests/test_overwrites.py`; `crates/cluster/tests/data_plane/tables.rs`:
  `only_one_of_concurrent_requests_creates_a_table`.
