# A cancelled audience save left its load open

Found by an independent model test of tables and access. After the client disconnected, the load stayed for an hour and
blocked `remove-node`.

**Cause.** Closing the connection dropped the future that would have aborted the load.

**Fix.** A guard aborts the load when its request is dropped, as for a [table's upload](bug-workbench-failed-upload-damages-table-or-load.md).

**Test.** `a_cancelled_request_leaves_no_load` in `crates/cluster/tests/data_plane/tables.rs`, and the script.
