# Paths of a bot with many event types were slow

**Found by** a tester.

**How it showed.** One user has ten million events of 1,000 types, and a million of them repeat an integer `label`. The query took 25 CPU seconds, and about 3 with 100 types.

**Cause.** The walk visited every repeat of a number label, and `Heads::find_first_head` compared the cursors of all event types for each. Only a text label
had the search for the end of a run, whose comparison can mistake a null number for the label.

**Fix.** That comparison also tests the validity, and number labels use the search. The query takes 0.47 CPU seconds, and 0.25 with 100 types (single runs of a debug build).

**Cost.** Each run of over eight repeats starts a search in all cursors, as for text. Short runs were not measured. With an `idle_gap`, every repeat is still visited.

**Test.** `resources/test_bot_with_many_event_types.py`, `paths_with_long_runs_of_a_number_label_match_the_reference`.
