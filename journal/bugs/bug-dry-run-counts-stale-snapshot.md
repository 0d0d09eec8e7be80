# The dry run of a replacement counted an old snapshot

**Found by** an independent model test of the core.

**How it showed.** With a cut-off node as the first URL, `load --replace-from --dry-run` printed a `deleted_event_count` of 0 for a
range with 1,000 events.

**Cause.** A dry run accepts a node without a quorum, and the count then went to that node.

**Fix.** With a range, it reads the schema with a quorum, as `erase --dry-run` does, and so fails over to a current node.

**Cost.** Without any quorum that dry run fails. One without a range still works.

**Test.** `dry_run_counts_stale_snapshot`.
