# A bot with many event types made attribution slow

**Found by** a tester, who compared the CPU time of attributions with that of an earlier build. No release has it.

**How it showed.** One user has ten million events of 1,000 types, a few of them frequent, and all are touches. Markov took 35 CPU seconds, and
Shapley 8.5. Before the parts of a series were shortened, they took 2.9 and 1.1.

**Cause,** from the code and without a profile. Above 128 pieces, `Series::split_off_part` divided the rows of a part by their number. The densest piece alone ends
a part, so skewed types gave eight times more parts. Each part seeks in all pieces, and its merge is quadratic in its runs.

**Fix.** A part is halved only while all its pieces together exceed 262,144 rows. In development builds, Markov takes 5.8 to 6.0 CPU seconds and Shapley 3.3, against
4.8 to 5.1 and 1.6 to 1.7 before the parts were shortened (three runs each, equal answers). The search for the buffer that fits best probably causes the rest.

**Test.** `resources/test_bot_with_many_event_types.py`.
