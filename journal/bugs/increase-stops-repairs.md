# An increase of the retention stopped repairs, recalls and previews (K80)

**Found by** an independent tester (a model).

**How it showed.** A zone that was paused during an increase never got its replicas back. With the leader's clock behind, recalls got 503 and no member was replaced. Previews failed with `OUTSIDE_RETENTION`.

**Cause.** Watermarks counted as premature, because a node had purged by the old retention, or because the bound came from the leader's clock. The preview chose its windows from the new retention.

**Fix.** The [pin](paused-replica-purges-by-old-retention.md) prevents the first. The intake nodes' reports set the [one bound](../decisions/retention-bound.md), so no single clock does. A node in no group clears a premature watermark. A preview reads the remaining scans without a start once a window is refused.

**Tests.** `RetentionReportsTest`, `RetentionBoundTest.nodeWithAPrematureWatermarkJoinsAgain…`, `ImpactPreviewTest`, and the three scripts.

**Cost.** One more topology epoch for each increase. A bound that an earlier release recorded stays until the next increase.
