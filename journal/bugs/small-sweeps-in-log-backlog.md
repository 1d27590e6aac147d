# Parcel lookups exhausted the heap of a coordinator with a full disk

**Found by** an independent tester (a model) of the decision log under disk faults.

**How it showed.** With a heap of 64 MiB and a full disk, the coordinator exited with `OutOfMemoryError` after 30,758 sweeps of one flagged row each, and lost their records. It had refused none.

**Cause.** The log's backlog counted a sweep by its encoded result, 171 bytes. It retained about 1,800: the whole aggregation with every part's summary, and the objects of its queue entry.

**Fix.** The entry retains only the pages with flagged rows, and counts 2 KiB more, and 512 bytes for each page.

**Test.** `DecisionsTest.countsTheFixedMemoryOfASweepWithOneFlaggedRow`. With the tester's script on real processes, the coordinator now refuses the sweeps with 429, and keeps answering screens.

**Cost.** None while the disk works.
