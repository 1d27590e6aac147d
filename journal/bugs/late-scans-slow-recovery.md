# Late scans make a replica's recovery slow (N31)

**Found by** an independent tester (a model) of the fixes, in one run under load: a restarted intake node was still recovering after 200 s.

**How it shows.** On real processes that shared three cores, 4,000,000 scans were stored at up to 40,000 a second, and one node missed the last 320,000. The writes continued during its recovery.
That took 156 s if 6% of the scans were up to two minutes late, and 6 s if none were, in one run each.

**Cause.** Late scans make many seconds differ, and spread each second over the whole log. A merge held 65,536 local keys at a time, so both replicas read most of their logs again for each such set,
while the logs grow. `TailComparison` avoids that only if the missed scans are in the peer's last 4 MiB. Release 0.2.0 has the same limit on keys.

| Scans, of which the node missed 80,000 | Log, MB | Read without late scans, MB | Read with them, MB |
| --- | --- | --- | --- |
| 400,000 | 31 | 26 | 117 |
| 800,000 | 63 | 58 | 434 |
| 1,600,000 | 128 | 123 | 3,668 |

Those figures are from the virtual clock, with no writes during the recovery.

**Fix.** A merge holds 1,048,576 local keys, in a set of 21 to 43 bytes a key instead of about 90 (`RowKeySet`). With late scans, the three cases above read 59, 122 and 233 MB, including the start's own pass over the log.

**Left.** That divides the passes by 16, and their number still grows with the rows of the differing seconds. The untried fix is to compare both logs in order of arrival, and keep only the keys that one side has not listed yet. That replaces the merge on which P8 depends.

**Tests.** `MergeLimitsTest.readsALogWithLateScansOnceToLoadItAndOnceForEachMergedPeer` and `RowKeySetTest`.

**Cost.** Each of a node's two merges can take 32 MiB of heap instead of about 9.
