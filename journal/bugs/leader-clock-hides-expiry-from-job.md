# A leader's clock hid expired scans from a job (K89)

**Found by** an independent tester (a model).

**How it showed.** With the leader 60 s ahead, a stalled job succeeded with none of 100 banned scans.

**Cause.** The leader alone computed `required_from`, the time from which a purge fails the job.

**Fix.** Each coordinator computes that time again when the job first appears in its topology, and runs the job with the earlier of the two. Every coordinator sees a job at its start, so a successor has the value too. One that starts later has only the leader's.

**Cost.** A coordinator whose clock is behind by more than the read grace can fail a job needlessly, with `OUTSIDE_RETENTION`. A leader that is behind always could.

**Test.** `RecallJobTest.failsIfScansExpireBeforeItHasReadThem`, with a lead of two hours.
