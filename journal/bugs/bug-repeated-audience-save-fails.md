# A repeated save of an audience failed

**Found by** an independent model test of the core. With the key of a committed save, it got 410 once its snapshot had expired.

**Cause.** The query ran before the key was looked up.

**Fix.** The key is looked up first, also for a table. Besides, a node that was killed during a save left its load open for an
hour, which blocked `remove-node`. The key of such a load now names its node and boot, and the next boot aborts it. If the node
never starts again, the load still needs an abort or its timeout.

**Cost.** None.

**Test.** `a_repeated_audience_save_gets_the_first_reply_although_its_query_is_no_longer_valid` and
`a_restarted_node_aborts_the_load_of_its_audience_and_none_of_a_client`.
