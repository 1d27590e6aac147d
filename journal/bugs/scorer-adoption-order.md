# The first worker decided the cluster's scorers (K12)

**Found by** an independent tester (a model) of the operator's tools. At the upgrade from 0.1.0, one worker with a stale jar started
10 s before five others. Its digest became the active one, and a parcel that the five block was `clear`.

**Cause.** `ScorerAdoption` took the commonest report 3 s after the first, however few workers had reported.

**Fix.** It adopts a digest only when that leads by more than the number of silent workers, and counts only members. A longer timeout
would only move the fault. A tie is not broken, since either choice may be the stale jar: the workers stay unready and name `shunt scorers activate DIGEST`.

**Test.** `ScorerActivationTest.adoptsNoDigestWhileSilentWorkersCanChangeTheOutcome`. `adoptsTheCommonestDigestOnce` expected an adoption
after two of seven workers agreed, which was the bug; it now has four reports.

**Cost.** A new or upgraded cluster with scorer classes scores nothing until over half of its workers have started once, or the operator activates a digest.
