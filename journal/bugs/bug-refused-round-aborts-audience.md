# One refusal among hundreds of rounds aborted the saving of an audience

**Found by** reading the code.

**How it showed.** `audience save` got 429 in an overload, whatever it had done. Two thirds of its pages were read by replicas that had not cached them.

**Cause.** Each round asks for admission, and any error ended the listing. The pages had their own choice of replicas.

**Fix.** A refused step is repeated until its timeout. Pages use the shares of queries, and like those restart twice when their ranges move.

**Test.** `an_audience_outlasts_the_refusal_of_a_step`.
