# A lookup could not continue past a crowded time

**Found by** an independent tester (a model): 4,500 scans of 2 KB had one parcel and one `scanned_at`. Each lookup from the gap's start returned the same gap, and never a later scan.

**Cause.** A lookup continues by time, and the findings of one time may have 8 MiB.

**Fix.** A lookup that makes no progress reports that one time as a gap of its own, and continues a nanosecond later. A sweep or the feed has the omitted findings.

**Test.** `DecisionLogTest.continuedLookupPassesATimeWithTooManyFindings`.

**Cost.** None.
