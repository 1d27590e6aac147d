# `getRules` timed out under frequent changes

**Found by** an independent tester (a model) of the clients. With 100,000 rules and about 20 changes a second, 20 of 20 reads timed out in a client that also screened. 0.2.0 took 119 to 414 ms.

**Cause.** The [fix of K16](catalog-call-order.md) repeats a read that a newer result has overtaken. A read that takes longer than the interval of the changes is always overtaken.

| Option | Result |
| --- | --- |
| Deliver the older version | That is K16 again |
| Hold newer results until the read ends | Not tried: screens would miss their deadlines |
| Update the decoded rules with the delta that rebased sweeps use | Chosen. The tester's last four reads took 128 to 168 ms |

**Fix.** `getRules` applies deltas until it has the delivered version. It reads everything again if a delta exceeds 256 KiB, or if a recovery has lost its version.
The role `analyst` may now read a delta, which holds only rules.

**The same mistake.** A gateway's rule routes had the same loop. They now return the version that they read, like a coordinator's: HTTP promises no order among overlapping responses.
A read through `callCatalog` is still repeated, because its caller gets the encoded rules.

**Test.** `RuleReadTest`.

**Cost.** If another reader has moved the catalog's table past the delta's first version, the catalog replays its history for that delta. This was not measured.
