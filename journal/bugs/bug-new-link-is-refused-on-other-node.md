# A new link was refused on another node

Found by an independent model test of tables and access. 49 of 300 new links got 401.

**Cause.** The node checked only its own copy of the catalog.

**Fix.** A link is refused only after a linearizable read.

**Cost.** A wrong link takes a round trip to the catalog's leader.

**Test.** `a_new_link_works_on_another_node` in `crates/server/tests/http/links.rs`.
