# Dead letters at the limit on event types stall the feed

**Found by** a tester. It is open.

**How it shows.** At the limit, each message with a new event type delays `consume --dead-letter-topic` by seconds.

**Cause,** from the code. The consumer halves a refused batch and commits the valid halves. Before each refusal, `find_absent_event_types` waits until the last commit is published.

**Options,** rejected on paper. Without that wait, a type that is committed but neither recorded nor published would be refused, and its messages would become dead letters.
The consumer could set all such messages aside at once if the refusal named the absent types, which changes the API.

**Test.** `kafka/test_dead_letters_at_type_limit.py`.
