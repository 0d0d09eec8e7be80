# Messages with the ids of 0.5.0 count twice outside an upgrade's hours (open)

**Found by** reading the changes to event identity, and then reproduced.

**How it shows.** The `consume` of 0.5.0 writes 100 messages without ids to upgraded nodes, or an export that 0.5.0 wrote of them is loaded with `append`. The topic is read again under another `--source`, and the dataset has 200 events.

**Cause.** The id of a message has changed since 0.5.0. A dataset keeps the old function only for the hours that it had at its upgrade. The old client does not ask for that bound, and an old export has none.

**Workaround.** Upgrade `consume` with the nodes, and export after the upgrade.

**Test.** `kafka/test_legacy_message_ids.py` (xfail).
