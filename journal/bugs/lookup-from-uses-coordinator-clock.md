# A lookup with `from` omits a record of a coordinator whose clock is behind

**Found by** an independent tester (a model), in two recorded histories and then with one coordinator 10 s behind. 0.5.0 has it too.

**Symptom.** A lookup from just before a screen listed the scan, but no record and no gap. Without `from` it had the record.

**Cause.** Readers compare a caller's times with `at`, which came from one wall clock. By reading, the same mistake had three more forms. Statistics counted a screen in the wrong minute, so `from` or `to` hid it.
They skipped a file whose feed times were over 5 minutes early. And the gap of a coordinator whose clock was ahead began after its lost records, so `to` hid the gap.

| Option | Verdict |
| --- | --- |
| Select by the row's feed time | It follows the same clock, and a spool can be shipped much later |
| Select by the later of `at` and `scanned_at` | It misses a sweep's record, and trusts a scanner's clock |
| Widen every span by a margin | No margin covers every error, and each answer would be inexact |
| Compare clocks at the time of the lookup | The clock may have been corrected since |
| Date a record by the replicas' clocks in write replies | A process has no reply before its first verdict, and few when it is idle |
| Date it only by the median of the witnesses of the run | Most of them can share one machine, whose wrong clock would then hide the records of a right coordinator |
| **Date it by that median, and keep the overruled time** | Chosen. The witnesses already answer before the first verdict and every 5 s, so it adds no message |

**Fix.** `RecordClock` keeps each witness's offset from the monotonic clock, as a range that the round trip bounds. So a step of the own clock is corrected at once. A lookup selects by the later of both times.
Statistics count by `at`, and report a gap if their span has only the other time. Gaps start at the earlier time and end at the later. A row's feed time is no earlier than `at`, within the group's bounds.

**Cost.** One read of the monotonic clock for each result, and 7 bytes for each while clocks disagree. For up to 5 s after a step of all clocks, `at` is still on the old time.

**Limits.** An error below 100 ms plus a round trip stays. If the coordinator and most witnesses are wrong, nothing can tell. A Java client of 0.5.0 selects only by `at`, which is right unless most witnesses are wrong.

**Two finds of an independent tester (a model) on that fix.**

- During an upgrade, nodes of 0.5.0 sent no sample, so one upgraded node with a wrong clock was the median. They also ignore the overruled time: 28 of 40 lookups had neither record nor gap. Witnesses now overrule a clock only from cluster version 7.
- Statistics skipped each file whose rows are all over 5 minutes before `from`. If the scanner and the group's intake nodes are that far behind, the record is in such a file.
  The margin is now 26 hours, which covers any wrong time zone, and costs up to a day's summaries for each query. That was not timed.
  **A larger error is open.** Without any skip, statistics of the last hour would read the summaries of the whole retention.

**Test.** `RecordTimeTest`.
