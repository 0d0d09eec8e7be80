# An empty, cancelled or changed upload went wrong

- **Found by:** An independent model test of the workbench.
- **Symptom:** A file of 0 bytes replaced a table by one without rows or columns. A cancelled upload left its load
  `committing`. Sending a file that was corrected on disk advised checking the node.
- **Cause:** An empty body was read as NDJSON without records, which has no column to check. Closing the request dropped the
  future that would abort the load. A browser reports a changed file as a network error.
- **Fix:** An empty file is refused. A guard aborts the load when its request is dropped. The dialog reads the file before it
  sends it.
- **Notes:** The load of a node that crashes during an upload stays until the catalog aborts it as idle.
- **Tests:** `crates/workbench/tests/test_overwrites.py`: `test_an_empty_or_changed_file_replaces_no_table`;
  `crates/cluster/tests/data_plane/tables.rs`: `a_cancelled_request_leaves_no_load`.
