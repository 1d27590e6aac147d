# Readers stalled screens, and filled heaps (K124)

**Found by** an independent tester (a model). One consumer that caught up made a tenth of the screens miss. 480 slow readers filled a coordinator's heap, and 32 reads of statistics those of a whole group.

**Cause.** A page grew with the number of groups, was decoded whole, and reserved 100 bytes for each record. A replica held the counters of all its reads at once.

**Fix.** A page has about 4 MiB. The HTTP server keeps it encoded and reserves its size, and estimates lookups, statistics and job pages by their text. A replica counts one read of statistics at a time, and a coordinator reserves memory by the size of its pages.

**Test.** `ReaderTest.pageIsBoundedWhateverTheNumberOfGroups`, `statisticsRunInTurnAndThoseThatCannotStartAreRefused` and `DecisionRoutesTest.slowReaderOfTheFeedReservesTheSizeOfItsPage`.

**Cost.** Concurrent reads of statistics wait for each other.

**Left.** The first second of the first large read after a cluster's start still made 1 to 3% of that case's screens miss, on 4 cores ([measurements](../decisions/readers-of-records.md#measurements)).
