# Reads of records starved each other (K122)

**Found by** an independent tester (a model). 48 partitions that were behind got only 503, and a lookup that needed 5 s of disk failed after 30 s.

**Cause.** A replica ran each repeat of a request as a further read, and all reads took turns, so none ended in time. A finished page was discarded after 2 s.

**Fix.** A replica runs a request once, drops it when its coordinator has a quorum, and has a bounded queue for each kind. A read outlasts its request ([design](../decisions/readers-of-records.md)).

**Test.** `ReaderTest.manyPartitionsOnASlowDiskAllGetAPageAndLeaveTurnsForALookup`, `repeatsOfASlowLookupAreNoFurtherReads` and `readThatOutlastsItsRequestServesTheNextOne`.

**Cost.** A lookup whose replicas are too busy fails with `OVERLOADED`, where it had a gap.
