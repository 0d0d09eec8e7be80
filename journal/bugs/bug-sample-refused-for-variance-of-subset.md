# A sample was refused for the variance of a subset

**Found by** an independent model test.

**Symptom.** A count with `measures` answered, but the sample of one of its cells got 413.

**Cause.** The sampler builds the result of ever smaller sets of users. The variance of a few users around an outlier exceeded the
limit.

**Fix.** A set whose result is too large is bisected like one whose number is positive.

**Cost.** None.

**Test.** `checks/regressions/cluster/sample_refused_for_variance_of_subset.py`; `a_sample_ignores_the_variance_of_a_subset`.
