# A tenth less scan CPU for the analyst mix

**Problem.** On [300 machines](full-size-0.5.0.md) a query took 22 s of scan CPU, so even equal shares would end near 9 queries a second. Time decay was a quarter of
that. The mix became 8 to 14% cheaper in a program with only the engine, and 3 to 7% on a whole node. **Time decay became only 7 to 14% cheaper, and is now a larger share.**

**Method.** The program links storage and the engine, and has one thread and a cache that holds everything. *Narrow* has 125 million events in three stores, *wide* 40
million with 667 per user and a purchase rate of 0.017, and *tiny* 20 million with 20 per user. Each has a day of the feed, and a further second of it after every
eighth query, which leaves about seven runs per store. Both builds ran time-sliced on one core of a Xeon whose other cores ran compilers. Only figures of one pair compare, and
a shape's ratio varies by about 3%. Both builds gave the same bits in all twelve pairs below.

## Result

CPU ns per stored event, before and after: the means of 300 queries after 400, for three seeds that were not tuned on.

| data | seed 21 | seed 22 | seed 23 |
|---|--:|--:|--:|
| narrow, AVX2 | 0.404, 0.372 | 0.368, 0.317 | 0.358, 0.326 |
| narrow, AVX-512 | 0.355, 0.312 | 0.370, 0.317 | 0.391, 0.356 |
| wide, AVX2 | 0.472, 0.437 | 0.449, 0.407 | 0.466, 0.452 |
| tiny, AVX2 | 0.922, 0.879 | 0.867, 0.786 | 0.817, 0.765 |

Two whole nodes with 125 million narrow events, ten bots, one thread and 4 GB shared one core. The later build also had that day's changes of the column cache, and lacked the
last row of the next table. Three runs of 150 queries took 54.4, 52.3 and 56.3 ms a query before, and 52.5, 49.1 and 52.5 after. Why the gain is smaller there was not examined.
Their projections took 647 and 644 MB. `bench-verify` found 84 answers of the later build equal to the reference's.

**Huge pages may be the next tenth.** Without them the program's mix took 1.17 times as long, in one pair, and its searching shapes up to 1.32. It had 80% of its memory in huge pages, but
the nodes only 35 and 40%, probably because they [return memory in pieces of 64 KB](memory-limit.md). Keeping cached columns and projections in a heap of their own was not tried.

## What each change gained

The CPU after a change against that before it, on narrow data.

| change | queries | ratio |
|---|---|--:|
| [Buckets](projections.md#the-layout) as four planes of prefixes, and suffixes sorted by prefix | reach; held funnel | 0.73; 0.87 |
| A finder prefetches the lines that its vectors read, which reach past the rows sought | funnels of three and four steps; retention | 0.98, 0.95; 0.97 |
| Time decay credits a span at a time, finds edges by bisection, and interleaves its polynomials | time decay | 0.98 |
| Large units for time decay, with a cheaper duplication of weights and fewer copies of bitmaps | time decay | 0.94 |
| Timestamps of 32 bits are compared without unpacking, with the same fewer copies | funnels; retention | 0.97 to 0.99; 0.97 |
| First and last touch search with finders, one probe for each conversion | both | 0.95 |
| With that, prefetched entries and codes, and samples bisected for all searches at once | both, against cursors | 0.91 |
| | funnels and retention | 1.00 |
| The planes of attributes are prefetched | reach | 0.98 |
| Frequent conversions and selective touches stay with cursors | a selective touch; a filtered page view on tiny | 0.76; 0.63 |

The last row removes losses of the finders, which test each conversion alone and remember no gaps. On wide logs they gained nothing, since buyers there have many purchases.

**Buckets.** A range of times read 16 bits of every row at the memory's speed, 8% of the mix. It now reads four, and the 12 others of the tenth of the rows that share the
bound's prefix: 5.2 bits. Reading one row's bucket takes a rank and five cache lines more, so the loop of a filtered held funnel that does so takes 1.7 times as long. The ranks cost half
a bit per row, and the parts of later steps no longer have buckets. The extra pass of a build was not timed. Planes alone, compared until no row of a cache line ties, would read about 11 bits by estimate.

## Roofline

A time decay credits about 30 million touches of 138 million events, in 130 ms. With AVX2 a touch takes 0.9 ns to weigh, 1.2 to index and credit, and 1.4 to unpack and divide
among the windows. By estimate, the weights are within a third of the limit of the vector ports. The credits wait for the table, which exceeds the first-level cache. Searches
wait for memory a third to a half of their time, and the passes over projections stream 9 GB/s, which is this machine's speed. Beyond time decay's three loops, no function has over 7% of the mix.

All small runs together cost 9% of the mix. A third of that is the overlaps and links of new parts.

## What failed

| attempt | result |
|---|---|
| A queue of the next users' cache lines, drained by the loop of the weights | 0.99 of time decay. The stalls moved into that loop. |
| That, also drained by the credits, and edges found by counting in vectors | 0.98 with AVX-512, for 80 more lines. |
| Prefetching everything into the second-level cache only | The mix took 1.02. |
| Prefetching the nearest rows of a held funnel | No change. |
| The whole program for x86-64-v3; with link-time optimisation and one code unit | 0.98 each. The first drops older processors, and the second slows every build. |

**The wrong guess** was that time decay's loops were bound by their instructions. Rewriting all three with about a quarter fewer, by estimate, gained 2%, as [before](time-decay.md#wrong-guesses-and-what-was-left).
What is left needs fewer bits: a polynomial of degree 7 and one limb might save 5% of that shape, and were not built.
