# One failed step ended a warm-up

**Found by** the compilation log of a benchmark on a busy machine. One coordinator compiled three times as many methods on its first queries as its peers, and had logged "Warmed up with 9 queries".

**Cause.** A warm-up waits for each compilation of C2. One outlasted the catalog's timeout of 3 s, so a rule change failed, which ended the rounds. The node then closed C2 as usual, and ran slow code until its next start.

**Fix.** The rounds continue after a failed step, up to eight of them.

**Test.** `WarmUpTest.continuesAfterAFailedStep`.
