# A job hid the failures of the previous scorers (K91)

**Found by** an independent tester (a model).

**How it showed.** After an outage of one second of the previous scorer, a job succeeded without 15 to 28 of 300 changed scans.

**Cause.** Any failure under `since_scorer_digest` counted as "no score rule matched", and was reported nowhere.

**Fix.** A failure on the control row too is an outage: the step fails, and the job repeats it, with a stall reason. Any other failure puts the scan in `failed_rows`. It stays in `rows` if it may have passed, so a scorer that is replaced because it throws still fails no job.

**Test.** `RecallScorersIT`, with the scans `repaired` and `unknown`.
