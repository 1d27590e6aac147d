# Late scans make a replica's recovery slow (open)

**Found by** an independent tester (a model) of the fixes, in one run under load: a restarted intake node was still recovering after 200 s.

**How it shows.** On real processes that shared three cores, 4,000,000 scans were stored at up to 40,000 a second, and one node missed the last 320,000. The writes continued during its recovery.
That took 156 s if 6% of the scans were up to two minutes late, and 6 s if none were, in one run each.

**Cause.** Late scans make many seconds differ, and spread each second over the whole log. A merge holds 65,536 local keys at a time, so both replicas read most of their logs again for each such set,
while the logs grow. `TailComparison` avoids that only if the missed scans are in the peer's last 4 MiB. Release 0.2.0 has the same limit on keys.

| Scans, of which the node missed 80,000 | Log, MB | Read without late scans, MB | Read with them, MB |
| --- | --- | --- | --- |
| 400,000 | 31 | 26 | 117 |
| 800,000 | 63 | 58 | 434 |
| 1,600,000 | 128 | 123 | 3,668 |

Those figures are from the virtual clock, with no writes during the recovery.

**Not fixed.** The node acknowledges writes meanwhile and refuses reads, so no scan is lost and no answer is wrong. A larger key set would divide the passes by only a constant.
The untried fix is to compare both logs in order of arrival, and keep only the keys that one side has not listed yet. That replaces the merge on which P8 depends.

**Test.** The expected failure is `MergeLimitsTest.readsALogWithLateScansOnceToLoadItAndOnceForEachMergedPeer`.
