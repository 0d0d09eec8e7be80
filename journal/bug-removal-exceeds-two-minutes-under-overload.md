# A removal took over two minutes under overload

Open. **Found by** `grow-and-shrink` of the promise check at d9c08d2, with 30 nodes on 32 shared cores at load averages of about 50 to 120.

**How it showed.** Eleven removals took about 50 to 110 s each, and the twelfth exceeded the check's 120 s. No answer was wrong and no query failed.
The cluster refused 30,396 batches as overloaded.

**Probable cause.** Six of the last removal's requests got 409, which means that only an open load held the node. Whether one slow load or a
succession of loads did so was not determined, and no fix was tried. The run was not repeated.

**Test.** That procedure. It has no script of its own.
