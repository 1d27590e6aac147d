# A full disk's purge spread to the intact replicas

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node with a full disk was cut off during an increase of the retention, and purged by the earlier one. It then reported ready. In a group of two or three, or of four with one stopped, each restarted peer dropped its own copy, until no replica had the scans.

**Cause.** A recovery inherits the watermark of a quorum of its peers, in case its own disk is old. Without a spare peer that quorum included the premature one. Nothing ever repaired that node.

**Fix.** The disk records the watermark of a purge without a pin. If an increase makes that premature, the node is unready, and once it has space it recovers like an empty disk.
A replica without a known loss does not inherit the premature part, by the rule for any suspect peer: one disk is bad, so this one is intact. A watermark that no earlier retention explains comes from a wrong clock, and is treated as before.

**Test.** `RetentionBoundTest.restartedPeersKeepTheRowsThatAFullDiskHasPurgedAndItCopiesThemAgain`.

**Cost.** If W replicas purge in that way, or a station has only one, all sweeps of the group are refused until `accept-loss`, instead of those of the purged range.

## Two full disks

**Found by** an independent tester (a model), on real processes, after the fix above.

**How it showed.** With quorums 3,2,2, two members purged in that way. Once they had space, all three were ready with 100, 0 and 0 rows. Sweeps got `OUTSIDE_RETENTION`, and nothing reported that one copy remained.

**Cause.** The first node recovered before the second had recorded its loss, so it trusted that peer and inherited its premature watermark. The second then inherited it back.

**Fix.** A recovering replica that has lost rows counts a peer as suspect if that peer's watermark has missed an increase. The receiver decides, because the peer may not know the new retention yet.
Both nodes stay unready and name `accept-loss`, which keeps the scans of the third. They cannot recover by themselves, because the third may have missed a store.

**Test.** `RetentionBoundTest.twoFullDisksThatMissedAnIncreaseStayUnreadyUntilTheLossIsAccepted`. The fix was not run on real processes.

**A regression of that fix**, found by an independent tester (a model): after a correction of the site's clocks every watermark is premature, so in a cluster that had ever increased its retention, one replaced disk took all peers for suspect.
A merge reply now has the watermark of the peer's purges without a pin, and only that counts. Test: `RetentionBoundTest.replacedDiskRecoversAfterAnIncreaseAndACorrectionOfTheClocks`.
