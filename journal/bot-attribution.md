# Attribution for a bot whose events are conversions

**Problem.** Attribution was linear in a bot's events, but at up to 4.7 µs for each conversion, on one thread. Ten million took most of a minute.
A tie was listed whole, so a node with 1 GB refused it.

Two bots have ten million events each, which are all both conversions and touches. *Types* spreads them over 200 event types, and so over 2,000
pieces. *Tie* has one timestamp. CPU seconds on one core of a saturated machine, one run each; all answers equal those of release 0.4.0.

| model | types: before | after | tie: before | after |
|---|--:|--:|--:|--:|
| first touch | 1.4 | 1.7 | 24.7 | 0.6 |
| last touch | 8.4 | 2.5 | 23.9 | 0.5 |
| linear | 8.0 | 2.3 | 1.9 | 2.0 |
| time decay | 8.7 | 2.2 | 1.4 | 2.8 |
| position based | 16.2 | 6.6 | 39.8 | 3.0 |
| Shapley | 12.8 | 4.5 | 1.8 | 1.4 |
| Markov | 6.6 | 7.4 | 46.7 | 1.1 |
| a funnel of adjacent steps | | | 4.8 | 0.1 |

The machine was about 1.5 times slower during the later runs.

| cause | change |
|---|---|
| Each conversion searched up to 32 narrowed pieces. In a tie, it compared event ids across time slices. | Blocks of 4,096 conversions cut time into intervals, and each piece offers two events to those that it has any in. |
| Whether a conversion is a touch, and how many share its time, took more searches. | A table by section answers the first. The second is one more pair of passes, over windows of one microsecond. |
| A slab of 512 edges visited 200 pieces for one row each. | Series with many pieces get slabs of 16,384. |
| Shapley merged each lookback in order. | Touches that enter or leave together are streamed unordered. That also replaced its counts of ties. |
| Ties were listed and sorted. | They are merged piece by piece, with a doubling search for the end of each stretch. Markov recognises its conversions by id. |
| One thread did everything. | The unit of a bot is visited in up to one part per million events, and the parts take turns with its batches of conversions. |

All seven models together took 19 to 25 CPU seconds for *types* on one thread. On eight threads, last touch and linear each took 1.0 s of wall time. Markov
took 5.1 s, and all seven **17 to 20 s**, without any parallelism: probably their parts exceeded the budget, so that the scan started again on one thread. A list of Markov
takes 2,048 rows from each of 200 pieces, and every run's buffer grows toward its size. Fewer rows per piece should end that, and were not tried.

**Rejected on paper.** One merged list of all touches is simplest, but takes 200 MB for such a bot, and a choice between it and the passes would
have to give the same bits on every replica. A synthetic merged piece needs a second identity for every event.

**Costs.** Every part lists all conversions, and keeps a batch of up to 130 MB. A scan that exceeds its budget starts again on one thread. Up to 131,072
touches of a user now stay decoded, in 1.5 MB per thread and class.

## Memory

The guess above about Markov's buffers was right, but fewer rows for each piece was not the main remedy. *Types* on one thread, in an optimized build of the engine alone:

| MB charged; CPU seconds | Markov | Shapley | all seven |
|---|--:|--:|--:|
| Before | 1,461; 5.9 | 623; 2.6 | 2,067; 18.6 |
| A merge takes the unused buffer that fits best | 264; 5.4 | 165; 2.5 | 411; 17.4 |
| And over 128 pieces divide 262,144 rows among them | 59; 7.0 | 49; 3.0 | 122; 18.8 |

These are single runs on a saturated machine, with equal answers. The second change may cost such a bot a fifth more CPU for those two models. A bot now has one part for each 200 MB of a query's budget.
Under a limit of 4 GB, all seven models ran in five parts, with 606 MB and 21 CPU seconds. They still miss ten seconds on fewer than three cores.
Dividing the rows equally [was slow for skewed types](bugs/bug-bot-with-many-event-types-is-slow.md), so a part is now halved only while its total exceeds that number.

## Periods

With an `interval`, the models ran once for each period, and each run read its lookback. The times that lie in the windows of all conversions of a period move by one period, so
`common_touches.rs` keeps their sums by group, and the passes read only the times before and after them.

| CPU seconds by campaign and hour, with the generator's bot | before | after | answer |
|---|--:|--:|---|
| time decay | 21.5, 21.9, 21.7 | 1.2, 1.3, 1.4 | within 2e-11 |
| linear | 19.0 | 1.0 | same digits |
| position based | 19.8 | 1.7 | same digits |
| Shapley | 25.5 | 1.6 | same digits |

- Subtracting floats would make a sum depend on earlier periods, and so on how parts and groups are ordered. The fixed point of the passes would lose 36 bits to a reference time that periods share.
  A sum is therefore five integers, each for 40 binary exponents, and is exact.
- Adding each group's credit to the wide sums raised the memory from 480 to 646 MB. It now goes to the narrow ones where it fits.
- **Failed:** using the sums from 1,024 touches on. Such users have nearly as many campaigns as touches, and 20 million ordinary events took 1.3 to 1.5 times the CPU by day or hour. From 32,768 on,
  ordinary scans differ by no more than their noise of about a tenth.

## Left

- Markov still merges the lookback again for each batch of conversions, and a `conversion_breakdown` without an `interval` reads it again for each group.
- An attribution keeps a row for each group and period until it is ranked: 480 MB for that query with one model. A count ranks its groups in a first pass, which could be done here too.
- A count by a value that is unique in ten million events is charged 956 MB, so it needs a limit of 4 GB. One scan for each shard of the groups would bound that for numbers. It was not built: the node's dictionary
  would still hold every string, and several nodes with equal sizes would repeat those scans in about 40 rounds.
