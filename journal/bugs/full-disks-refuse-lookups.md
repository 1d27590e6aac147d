# Full disks refused lookups (K126)

**Found by** an independent tester (a model). A group with full disks answered sweeps, but no lookup, statistics or result of a job.

**Cause.** A replica refused them after any failed write, even if only unacknowledged rows were unwritten.

**Fix.** It refuses only if reads need unwritten rows. The feed still needs a write for its fence.

**Test.** `ReaderTest.fullDisksAnswerLookups`.

**Cost.** None.
