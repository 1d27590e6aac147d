# Reproductions whose set-up a fix removed

The testers' scripts for earlier bugs are rerun as regression checks. Eight could no longer set up their trigger, so copies with these changes ran on a build of 0.5.0.
Those that deploy a cluster by hand now read the first token from `catalog/recovery.token`.

| Bug | Why the set-up failed | The copy | Result |
| --- | --- | --- | --- |
| A trust flag stayed active | The flag is gone | Restarts the same old disks without it | Queries get 503 |
| A crash lost verdicts outside a gap | It chose parcels by reading the old log files | Looks up the 40 newest answers after each of 6 crashes | None is missing without a gap |
| A rotation deleted verdicts outside a gap | The same | Looks up every eighth of 6,000 answers | None is missing without a gap |
| An unfinished search understated its gap | The token | Unchanged | Passes |
| A screen that got 504 has a record (K45) | The old log files | Looks up every failed screen | Still shows, as in 0.3.0. A record precedes its answer, so it proves only that the verdict was issued |
| A recovery applied an edited retention | The catalog replicas exit, and name `cluster set` | Checks the scan files after 40 s | All remain |
| Regenerated groups misrouted scans | It edited the cluster file as text, whose layout changed | Matches the new layout | Passes |
| A cancelled rule change was published | Its control used `callCatalog`, which is gone | Uses `changeRules` only | Passes |

## On the release

All scripts ran on 1f5198b2, with those copies. Two lost a port to a script beside them, and passed alone. K45 and the repeated `Idempotency-Key` still show, and both are documented. Nine more cases could not set up their trigger:

| Cases | Why | What was checked instead |
| --- | --- | --- |
| Five that use `--trust-catalog-disk` | The flag is gone | The copy above, on an earlier build |
| The first worker's stale jar becomes the scorer | It waits for a ready catalog before any other node runs, and the catalog now needs its witnesses | A copy without that wait passes |
| An unfinished search understates its gap, from a client | It counts the records in the coordinator's old log files | A copy without that count finds all 8,800 verdicts |
| A search with `--log` hides a crash | It expects the coordinator's directory to be searched | The command warns that it did not search that directory |
| An unwritable log leaves no gap | The coordinator no longer starts on such a directory | Nothing, because it issues no verdict |
