# A cut-off node made the consumer discard valid messages

**Found by** an independent model test of the clients and connectors. Ten messages with a newly declared property went to the
dead-letter topic, and their offsets committed through another node.

**Cause.** Without a quorum, `GET D` answers with the node's old schema, which queries and the workbench need. Writers used
the same request.

**Fix.** `GET D?require_quorum=true` fails with `no_quorum` instead, so the client moves to another node. Every command but
`query` sends it, as do Python's writes. That includes `export` and `backup`, whose plan relies on a schema that is newer
than its snapshot.

**Cost.** `load --dry-run` and `erase --dry-run` need a quorum.

**Test.** The script, and `a_node_without_a_quorum_returns_a_dataset_only_if_it_may_be_stale` in
`crates/server/tests/http/cluster.rs`.
