# After the override, a number meant the rules of both histories

**Found by** an independent tester (a model) of [the recovery from diverged old disks](diverged-old-disks.md), on real processes. Old disks acknowledged versions 2 and 3. After the override with a current disk, version 2 had that disk's rules.

**Cause.** A witness kept only its newest active version. The recovery therefore found the split too late, or not at all if the other history was longer.

**Fix.** A witness keeps the latest 64 active versions that it has seen since the last recovery. The recovery renumbers from the first that differs from its log.

**Open.** The split is still found too late if no answering node has the discarded history's first version. `TrustedDiskTest.numberBeforeTheRecordedVersionsBecomesUnreadable` is the expected failure. The old log's marker could supply the split, but only for the changes since the replica's last start.

**Test.** `TrustedDiskTest.everyNumberThatOldDisksUsedBecomesUnreadable`.

**Cost.** Up to 63 more version ids in each witness record and survey reply.
