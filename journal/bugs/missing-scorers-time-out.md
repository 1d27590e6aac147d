# Queries timed out with `cause=capacity` while no worker had the active scorers

**Found by** an independent tester (a model), after a restore. The scorers' names, which it suspected, do not matter: a backup lacks the scorers' code.

**Cause.** Each worker refused the rows, and they waited for another worker until their deadline.

**Fix.** If a worker has lacked the digest within the last second, and every worker's last report says that it cannot score, a row that needs a score fails its query with `cause=scorers` and the command to run.
The first such failure also probes the quiet workers, which the first version omitted: their old reports kept queries waiting.
The check is at the start of a row and not at admission, so a refused screen still stores its scans. The first failure after that second tries a worker again, so no refusal outlasts a publication by more.

On real processes, screens were refused in 0.02 to 0.07 s instead of after their deadline of 2 s.

**Test.** `ScorerFailureTest.refusesQueriesAndStoresTheirScansUntilAWorkerHasTheActiveScorers`.

**Limit.** A worker that could score when it fell silent may return, so queries wait for it until their deadline.

**A regression**, found by an independent tester (a model): the refusal also hit queries while restarted workers were loading the scorers from their own disks. Such a worker now answers as one whose process is starting, for which rows wait.
It has no automated test. Queries are still refused if one worker cannot obtain the version while all others are loading it.
