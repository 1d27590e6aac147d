# A record was rewritten for ever, or never confirmed (K123)

**Found by** an independent tester (a model). On a slow uplink, the consumer's fences overtook every attempt of a large row. With its clock behind by more than the retention, a coordinator confirmed no record.

**Cause.** Every attempt had the present as its feed time, and was late by the same amount. `FeedClock` had no bound for a clock that is behind.

**Fix.** After a slow refusal, a row or probe is postdated by the duration of that attempt. It advances no feed clock, because the first replicas to get it would otherwise move the fence past it for the others. No fence affects a page of a recall job. A coordinator that is half of the retention behind a write quorum uses that quorum's time. The start of the accepted range would not do: the rows would expire at once.

**Test.** `ReaderTest.rowOnASlowLinkIsConfirmedWhileAConsumerFollowsTheFeed`, whose first version showed that probes are overtaken too, and `coordinatorThatStartsMoreThanTheRetentionBehindConfirmsRecords`.

**Cost.** A new row key and a new field of `WriteReply`. Until the upgrade is finalized, a postdated row does advance the feed clocks.
