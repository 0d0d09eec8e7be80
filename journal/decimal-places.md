# Twelve decimal places, and types that widen

Release 0.2.0 stored a decimal as 64-bit millionths. The cost of one impression is often smaller: 100,000 costs of
0.0000124 summed to 1.20 instead of 1.24. And the first load fixed each type, so a `revenue` that was empty or whole on its
first day could not take 19.99 on the second.

Twelve places over the same range of ±9.2e12 need 84 bits. These options were reasoned through; only the last was built.

| Option | Why not |
|---|---|
| A scale per property, raised by later loads | At 12 places 64 bits end at 9.2e6. One computed float and one price in rupiah would then exclude each other, and a scale cannot be lowered again. |
| A scale per run, reconciled by each query | The same overflow, met at query time. |
| 128-bit values | Doubles the width of every packed column's arithmetic, for data that rarely needs it. |
| An order-preserving 64-bit decimal float | The old millionths already use all 64 bits, so stored data would lose digits. |
| **Millionths, plus an extension column** | Chosen. |

The extension is 0 for every value of up to six places, so old data is already in this form and cents cost nothing more.
A scan takes the per-row path (`NumberCoding::Extended`) only if one of its runs has an extension. One extension value marks
a whole number past the range, so that widening an `integer` cannot fail, and the catalog need not know a column's magnitude.
A run keeps the type in which it was written; multiplying its packing's base and scale presents integers as decimals for free.

Sums are 128-bit trillionths. That lowers the largest sum of integers from 1.7e29 to 1.7e26, past which a query is refused.
A decimal property's sum wraps around there instead, which takes 18 million widened integers near 2^63.

## Identity

An event without an `event_id` is identified by its values. With exact values, a file that 0.2.0 had rounded would have
been added a second time. So the millionths are rounded to nearest, as 0.2.0 did, and only they count. A reload then
replaces the rounded values by the exact ones. The price: two *commits* whose rows agree in everything but the seventh place
hold one event, as in 0.2.0. Rows of one commit stay distinct through their occurrence numbers.

A flag for old datasets would have avoided that price, but not for a restored backup, and every comparison would have needed it.

Two things went wrong. The reference engine assumed that copies of such an event are equal, and so never replaced them;
three simulation seeds found that. And a float such as 2.4999999999999998e-6 rounds to a tie at 12 places, and from there
up, where 0.2.0 rounded down. That case goes through the lookup of [changed readings](input-parsing.md#changed-readings).

## Widening

Inferring types before each load would read text twice. Instead each batch carries its own types: a column of integers
turns into decimals at its first fraction, and the node that receives it widens the dataset first. Only a property that has
no type yet starts an inference, at its first value, so a column that stays empty costs nothing.

`PutDataset` still rejects another type, and `WidenDataset` is a command of its own. Otherwise a request that 0.2.0 had
rejected would succeed when its Raft log is replayed, and shift the indexes of later properties.
