# A recall job evicted the rows that sweeps reuse

**Found by** a review of the design (a model), from the code. An earlier stress test with a slow scorer had not shown it, because its job was too small to fill the cache.

**How it showed.** A job puts up to 10 million old rows into a cache of about 640,000, which evicts the oldest first. Each of its misses also lowered the predicted hit rate, from which sweeps are planned and admitted. The effect on sweeps' misses was not measured.

**Cause.** A job's pipeline only gave up owning rows. It still looked them up and published them.

**Fix.** Its `ReuseSession` is disabled. The cost is that a job computes the few recent candidates that the cache would have had.

**Test.** `ReuseTest.recallJobAddsNoRowToTheCache`.
