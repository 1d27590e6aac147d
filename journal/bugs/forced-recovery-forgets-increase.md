# A forced recovery forgot an increase, and recalls were refused

**Found by** an independent tester (a model) who attacked the fix of K80.

**How it showed.** The cluster file had the increased retention. After a forced recovery, every recall without `from` got 503.

**Cause.** The bound is capped by the shortest retention, against wrong clocks. The recovery had lost that value, so every watermark counted as premature.

**Fix.** Each disk records the shortest retention, and reports it. Deriving it from the reported purges was rejected: a purge by a fast clock would then become the bound, and spread to the other replicas.

**Tests.** `RetentionReportsTest.recoveryWithTheLongerRetentionRestoresTheBoundOfTheLostIncrease` and `RetentionBoundTest.keepsTheRecordedRetention…`. **Cost.** One field on disk, and one in the report.
