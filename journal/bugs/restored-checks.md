# Checks that had become weaker

A model that read the history of the tests listed these. Each was put back as it had been, and run.

| Check | Result | Now |
| --- | --- | --- |
| `LivenessVerdict` excused every miss that overlapped an infeasible one | The listed seeds pass without that | A miss is excused only at a join load above 1 during its own span, and only one of those that overlap. `RandomFaultRunTest` allows no excused miss, as at first |
| The checker's P7 ignored error codes | The listed seeds pass | An error other than 503 or 504 within an outage is a violation |
| `RecallDriver` passed if every recall failed | The listed seeds pass | A recall after the audit must be answered, and is checked |
| `AdmissionTest` without competing coordinators | Passes with three | Both cases, with the higher bound of 65 answers. Pacing no longer exists, so over 20 sweeps must instead be refused before any read |
| `AdmissionControllerTest`, 45 queries to 35 | Passes | 45 |
| `ReplanTest`, a worker that pauses halfway | Passes. A worker no longer reports a part of a batch, so the pause follows its first batch | Both the pause and the slowdown, and a pause after a batch that was returned in part, whose reported rows are never sent again |
| `ReplanTest`, 25 rejections to a range | The rebuilt engine gives up after 5 | Exactly 5 |
| `InvariantMonitor`, a row twice in one task | 73 of 88 seeds fail. The check is wrong for the rebuilt engine, whose tasks hold rows of several queries, such as overlapping sweeps | `RowLedger.checkEveryRow` checks it for each sweep and screen, after every event, and `RowLedgerTest` triggers it |
| `SimulationTest`, stalls of coordinators' connections | Fails because the slowest query takes 89 ms and not over 100. It tests the fault, and the client now hedges around that one | It stalls a lone coordinator with the original share and bounds, and a lone catalog replica |
| `TraceExportIT`, a screen of one scan | It is exported, but by a coordinator that varies between runs, and two have unsupported settings | The test repeats the screen until its station's coordinator alone has run it, and checks those spans |
| `DisasterRecoveryIT` passed on 503 without testing the revocation | A request that began in the partition may rightly get 503 | A later request must get 401 |
| `RoutingTest`, a bound of 1.2 times the even share | Fails; see below | An expected failure with a ceiling, beside the weaker test |

`VersionOrderTest` (108 ms is an answer of 8 ms plus the documented wait of 100 ms), `InputShedderTest` (240 requests are just under the scheduler's memory, as 190 were) and
`CostModelTest` (it tests both sides of the boundary) are exact tests of documented constants, and are unchanged.

[A later change](repeated-queries-in-tests.md) removed the repeated queries. At the time, nothing was done about the cases that only looked timing-dependent (`ScorersIT`, `MembershipIT`, `HttpContractIT`, `BenchCommandIT`), or the benchmark's grace for P6 of 100 ms plus the longest stall.
That grace cannot be removed while a [Java future is as late as its thread](late-responses.md).

## Few active groups

Six coordinators serve 24 groups, of which 1, 2 or 4 have all the screens, at a mean load of 0.8. The busiest coordinator gets 4,075, 3,209 and 2,480 of 12,000 screens, against a bound of 2,400.
The test's ceilings are the maxima of 20 seeds, rounded up to a hundred.
The cause is the factor of 1.5 on a foreign coordinator's load. [thin-client.md](../decisions/thin-client.md#diversion) has eight other rules with their numbers: those that divert more readily
made busy coordinators overload each other. No further rule was tried, because only a fleet can show that it is safe. It is a known issue.

## Before release 0.6.0

| Test | Had become | Now |
| --- | --- | --- |
| `PinRelayTest`, requests to the replicas | One bound of 27,000 a second, instead of 7,000 | 3,800, 23,000 and 16,000 for 8, 50 and 336 coordinators, a tenth above the measured rates |
| `PinRelayTest`, two relays | No test, since the tree has one level of coordinators | A coordinator's further event loops still pass two relays. The order of versions and the hedges are tested for them |
| `JoinAheadTest` | A pin delay of 5 ms, instead of 1 | 1, 2, 3, 5 and 50 ms |
| `HomeCoordinatorTest` | No refusals required at a slowdown of 6 | 20 at both factors |
| `TimeRuleTest` | A scripted price, and no test of the deadline's weight | Also the cost model's price for an idle and a busy pool, and that weight |
