# Records stayed unconfirmed after nodes had started on wrong clocks

**Found by** seed 530009330, the only failure of 10,000 new seeds. Two recall jobs stalled with `cause=decision_log` for the ten minutes that the run waits.

**Cause.** The coordinator and three of four intake nodes restarted while their clocks were hours ahead, each by another amount. After the correction their steady clocks kept those errors: 3,353 s on one replica, and 12,261 s on two.
`FeedClock` saw that the feed clocks were too far ahead, and sent the time that a write quorum had reached, which was 3,353 s ahead. The replica with the right time refused it as too early, and two others as too late.
A replica resets its feed clock only for a time within 5 minutes of its wall clock, so nothing changed until a restart.

**Fix.** While the feed clocks are invalid, a time that is too far ahead for a reset is replaced by the writer's wall time, within the range that the quorum has reported.

The first fix took the quorum's earliest time instead. Seed 540001089, one of 1,300 further ones, failed on it, because steady clocks can also be behind.

**Test.** `RandomFaultRunTest.confirmsRecordsAfterNodesHaveStartedOnWrongClocks`, which fails without the fix. It was not shown on real processes.
