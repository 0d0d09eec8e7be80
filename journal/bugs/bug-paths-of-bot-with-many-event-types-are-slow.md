# Paths of a bot with many event types are slow

**Found by** a tester. It is open.

**How it shows.** One user has ten million events of 1,000 types, and a million of them repeat an integer `label`. The query takes 25 CPU seconds, and about 3 with 100 types.

**Cause,** from the code and without a profile. The walk visits every repeat of a number label, and `Heads::find_first_head` compares the cursors of all event types for each.

**Test.** `resources/test_bot_with_many_event_types.py`.
