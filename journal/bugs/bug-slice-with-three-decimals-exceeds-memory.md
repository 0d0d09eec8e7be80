# A slice of numbers with three decimal places exceeded the memory limit

**Found by** an independent model test of the reload check. A CSV slice of 55 MiB without ids, with six million numbers such as `12.345`, took a node with a limit of 1 GiB to 1,355 MiB.

**Cause.** Each such number has a second reading, which the budget of decoded bodies did not count. The encoder copied all of them at once.

**Fix.** Each counts 150 bytes, and the encoder copies one batch at a time. A batch drops its second readings if none is part of an identity.

**Cost.** That slice exceeds the budget of such a node and must be split. dad39a8, which had no such reading, took it in 291 MiB.

**Test.** `slice_with_three_decimals_exceeds_memory`.

**Open.** `slice_with_three_decimals_is_refused` shows the cost, and is expected to fail.
