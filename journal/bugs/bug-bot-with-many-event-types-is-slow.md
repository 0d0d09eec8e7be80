# A bot with many event types makes attribution slow

**Found by** a tester, who compared the CPU time of attributions with that of an earlier build. It is open, and no release has it.

**How it shows.** One user has ten million events of 1,000 types, a few of them frequent, and all are touches. Markov takes 35 CPU seconds, and
Shapley 8.5. Before the parts of a series were shortened, they took 2.9 and 1.1.

**Cause,** from the code and without a profile. Above 128 pieces, `Series::split_off_part` divides the rows of a part by their number. The densest piece alone ends
a part, so skewed types give eight times more parts. Each part seeks in all pieces, and its merge is quadratic in its runs.

**Test.** `resources/test_bot_with_many_event_types.py`.
