# Tests that repeated a query until it passed

**Found by** a model that read the tests. A repetition also hides a wrong answer.

| Test | It repeated | Now |
| --- | --- | --- |
| `TraceExportIT` | Each query, until a chosen coordinator had run it alone. Two of five coordinators exported nothing, and the queries had the default deadline | One query through each of two exporting coordinators. It parses the spans, and compares their parents, names and nodes with the result's attempts. The unsupported settings follow a restart |
| `DisasterRecoveryIT` | A sweep with a revoked token, until it got 401. A 200 in between passed | It waits until a valid token works there, and sweeps once |
| `HttpContractIT` | A screen, until it had run on the coordinator in `Shunt-Home` | One screen, which must name a coordinator. A hedge can win on a busy machine, so `HomeCoordinatorTest` compares the two on the virtual clock, for 24 stations |
| `ConsoleFaultIT` | Screens of 150 ms without a catalog, until six got 503 | One screen of each client with a long deadline. `TimeoutCauseTest` sends those of 150 ms on the virtual clock |
| `QueryCommandsIT` | Screens through a new gateway | It waits for readiness. The unconfirmed screen has 4 s instead of 2 s, so its answer has a margin of 400 ms |
| `ScorersIT` | A screen that must fail, until every worker was broken | It still needs several screens, but each must fail as expected |

An independent tester (a model) judged these stricter, except two. `HttpContractIT` passed a server that always names itself, so `HttpServerTest` now checks the header.
`ConsoleFaultIT` no longer checks the 503 at 150 ms over HTTP.

Tests still poll for a state that arrives by itself, such as readiness, a token's expiry or the scan that a restarted gateway resends.

## Excuses of the checkers

`JoinLedger` counted the joins for a version that a rerun later replaced, those of screens with later deadlines, and an overhead for each row. It now omits all three, so `shunt simulate random-faults` excuses a miss only above a lower bound of the load.

The benchmark's grace for P6 is unchanged: 100 ms plus the longest stall of a client's thread. Counting only the stalls that overlap a query was considered and not built, because the probe does not see a stall of another thread
that completes an outcome, so a busy machine would report violations that are none. The simulator checks P6 with no grace.

## Changed tests, checked by a model that had not changed them

| Test | Judgement | Now |
| --- | --- | --- |
| `QueryCommandsIT`, exit codes | As strict. The manual gives 2 to a usage error | Unchanged |
| `HttpServerTest`, 503 for a token | As strict. The former set-up has its own test, of 401 | Unchanged |
| `BackupTest.refusesAMissingScorerAtTheFirstPage` | As strict. Only a catalog with an activation of its own still lacks the backup's scorers | Unchanged |
| `GroupAdoptionTest` | As strict. The former case has a new, intended result, which a test of a lost start backs. The other two cases keep the former one | Unchanged |
| `BackupTest`, `CatalogRecoveryTest`, `DisasterRecoveryIT` | Looser: any high version passed | The version follows a floor between the clock's readings before and after the restore. A floor above the clock gives exact versions |
| `RetentionReportsTest` | Looser: a range of 5 s | The exact time |
| `PartTest` | Looser: three of the conditions that replaced the epoch had no case | Cluster version, catalog id and lineage |
| `LargeRequestQueueTest` | Looser: it dropped the next timer, and checked two events at once | Each event, the timer, and the end of a request that no longer counts |
| `ProcessSandboxTest` | Looser: `thenRunAsync` had replaced `runAsync` | Both |
