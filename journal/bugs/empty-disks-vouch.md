# Empty disks vouched for each other (K10)

**Found by** an independent tester (a model) of the scan storage.

**How it showed.** Three of four replicas started on empty disks while the fourth was down. A sweep answered 200 with 0 of 100 confirmed scans.

**Cause.** A replica knew of a loss only if a peer remembered it. Empty disks could not tell a new group from a lost one.

**Fix.** The catalog records that a group has started, once a read quorum of it is ready (`started_group_ids`). A replica without state for such a
group has lost rows, and needs N − W + 1 intact peers. That also covers the emptying of all disks of a group, and of a single replica's.

A replica that joins late has lost nothing, but cannot know that. The threshold makes this harmless: R ≥ N − W + 1 replicas can vouch for it.

| Alternative | Why not |
| --- | --- |
| Wait for all N replicas at a first start | A new cluster would need every machine, and all disks emptied together would still pass |
| One record for each replica | Four times the reports, for the same refusals |
| Confirm no write of a founding group before the record | After an upgrade, storing would depend on the catalog committing a change. The nodes are unready until then instead |

**Tests.** `LostDisksTest.refusesReadsOnEmptyDisksThatNoPeerRemembers` and `GroupAdoptionTest`.

**Cost.** A first start, an upgrade and an added station each take a few more topology epochs. A group whose disks were all emptied on purpose now needs `accept-loss`.
