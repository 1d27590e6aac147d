# A leader's clock hid expired scans from a job (K89)

**Found by** an independent tester (a model).

**How it showed.** With the leader 60 s ahead, a stalled job succeeded with none of 100 banned scans.

**Cause.** The leader alone computed `required_from`, the time from which a purge fails the job.

**Fix.** After the finalization, each step has the job's age, on its coordinator's monotonic clock. A replica subtracts that from its own wall clock, and uses the earlier of the two times. A replica that is behind also purges later, so it fails no job needlessly.
Every coordinator sees a job at its start, so a successor knows the age too. One that starts later underestimates it, which leaves the leader's time.

The first fix used the coordinator's wall clock instead. An independent tester (a model) showed that one coordinator that is 28 s behind then fails every job.

**Test.** `RecallJobTest.failsIfScansExpireBeforeItHasReadThem`, with a lead of two hours.
