# A purged range was answered as empty (K79)

**Found by** an independent tester (a model).

**How it showed.** After a correction of fast clocks, replaced disks answered 200 without the purged scans. So did all nodes after two starts with slow clocks.

**Cause.** The purged range above a lowered watermark was local, was a single interval, and was rebuilt from the local index, which lacks purged rows.

**Fix.** `Watermark` is now an immutable set of purged seconds, from which no operation removes one. Peers send it in each reply. A recovery inherits the seconds that fewer than a merge quorum of peers vouch for, and a copy or a handoff those of its sources. `accept-loss` keeps the set, and only ends the refusal inside the retention. An increase counts the set too, so that a lowered watermark does not hide a purge from it.

**Tests.** `RetentionBoundTest.replacementRefusesTheRange…` and `refusesAPurgedRangeAfterStartsWithSlowClocks…`, and both scripts.

**Cost.** Up to 17 ranges in each repair reply. Release 0.5.0 reads the range that covers them, and refuses more.
