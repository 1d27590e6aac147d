# The last check of 0.5.0

**Found by** an independent tester (a model), which wrote none of the code: no loss and no wrong answer, and one fault that delayed repairs.
This check covers what [the previous one](check-of-release-0.5.md) had not run, and the protocols that were added since.

## What was checked

A throwaway harness recorded each HTTP request and response. A third of them went through a gateway, and so through the Java client. The checker has its own matcher,
and derives the rules of each version from the changes that the client sent. It detected each of five deliberate corruptions of a record.

| Promise | Source | A violation is |
| --- | --- | --- |
| P1 | Brief | A verdict, rule id, shadow rule id or score that differs from those of the reported rule version, matching version and scorer digest |
| P2 | Brief | An acknowledged version that is missing or has other rules at the end, or a second version for one idempotency key |
| P3, P4 | Brief | A result or rule read with a lower version than one that was acknowledged or returned before it started |
| P5 | Brief | A repeated row, a row outside the selection, or a count that differs from the rows |
| P6 | Brief | An error with verdicts, a row without a verdict that was not asked for or is sound, or an answer over 300 ms after its deadline |
| P7 | Brief | An answered query or change while two of three catalog replicas are down |
| P8 | Contract | A confirmed scan that a later sweep, recall or job lacks, or that `include_scans` returns with other fields |
| P9 | Contract | A delivered verdict that the feed lacks, unless a gap covers it and its coordinator's disk was lost within 1.5 s |
| A refused request stores nothing | Manual | A sweep with a scan whose every request got 400, 409, 429 or 503 |
| Proposals | Manual | An approved one that is not applied or is applied early, a rejected one that is applied, or an approval by the proposer |
| Finalization | Manual | Any number of `(upgrade)` versions but one, or a verdict under the other matching version |
| Tokens | Manual | A revoked token that any coordinator accepts, or a new one that is refused |

Not checked: the order in which one Java client delivers overlapping queries, expiry of scans, and wrong clocks.

## Histories on one machine

Each cluster had 3 catalog replicas, 4 to 9 intake nodes, 2 rule workers and 3 coordinators, on four saturated cores. Rules changed about every second.
The commits range from "Run the traced screen on a coordinator that exports spans" to "Alternate epochs between requests and changes of placement".
*Random faults* are pauses, kills, empty and old disks, partitions in one or both directions, slow links and disks, and the loss of the catalog's majority.

| Scenario | Runs | Screens; sweeps; recalls answered | Rows checked | Records found in the feed |
| --- | --- | --- | --- | --- |
| A mixed cluster of 0.4.0 and 0.5.0 under random faults, a decommission and a repair; then a rollback, an upgrade and the finalization. One run had 200,000 scans in tables | 2 | 5,411; 3,275; 550 | 1,255,763 | 612,863 |
| 7 kills of the leader or of all nodes during the finalization, with one node returning on 0.4.0 | 3 | 1,917; 1,564; 248 | 322,554 | 166,771 |
| 16 catalog recoveries during decommissions, with schedules and recall jobs | 3 | 4,345; 2,677; 516 | 673,864 | 388,262 |
| 4 restores of a backup during decommissions, with schedules and recall jobs | 2 | 1,457; 823; 178 | 188,999 | 112,214 |
| 14 decommissions, with faults of sources, destinations and the catalog leader during their copies | 2 | 3,423; 1,942; 369 | 447,278 | 252,496 |
| 18 losses of a zone: killed, emptied or cut off | 3 | 4,148; 2,118; 432 | 463,584 | 241,920 |
| Partial pins: 1,773 epochs of every scope under delays, with 6 decommissions, and a sweep through another coordinator directly after a screen | 2 | 8,618; 8,612; 680 | 891,239 | 480,912 |
| Random faults, with 200,000 scans in tables by column | 1 | 1,747; 1,161; 219 | 891,093 | 447,882 |
| Random faults, with scorers in child processes that throw, exit or are slow, under four digests | 2 | 4,200; 3,127; 547 | 879,526 | 486,840 |

- No successful answer was late. 18 errors came over 300 ms late while no node was paused, on cores that the harness shared.
- One run had a violation of P6, in one of 696 failed rows. A row whose call takes 120 ms was listed as "did not return within the deadline", after 3.9 s of a 6 s sweep that also had a row that ends the scorer's process.
  A build was sharing the cores. The row got no verdict, so the caller would have diverted a sound parcel. It did not recur, and its cause was not found.
- After each restore, the schedule in the backup was applied. Those that were rejected, approved or proposed after the backup were conflicted, and none was applied.
- A node of 0.4.0 that was started during the finalization exited if the finalization had committed.

## Repeats after the last changes

Each repeat ran the scenarios above but the restore, with new seeds, and also looked up 40 confirmed parcels after each run. None had a violation.
[The loss of power on real machines](../decisions/real-machines.md#power-loss-with-050) has its own entry.

| Commit | Runs | Screens; sweeps; recalls answered | Rows checked | Records found in the feed |
| --- | --- | --- | --- | --- |
| "Record the fleet's run with partial pins"; for the upgrade, "Wait longer before duplicating the task of a busy node" | 7 | 9,631; 6,286; 1,032 | 1,561,162 | 765,878 |
| The release's code, "Fix two permanent catalog outages after restarts", without the scenario of partial pins | 5 | 6,800; 4,581; 812 | 1,693,421 | 883,376 |

A first run of the upgrade has no result: it shared its cores with another run, and reached the harness's timeout of 500 s.

## Findings

| Finding | Outcome |
| --- | --- |
| At four epochs a second from proposals, tokens and recall jobs, a change of placement lost its epoch 14 times, and a decommission took 46 s | `EpochTurns` alternates them. A decommission then took 5 s |
| Under `require_second_operator`, the second request need not repeat a token's `expires_at` | Documented. `--expires 90d` gives each operator another time, so they cannot be compared |
| During a recovery beside running replicas, they log for about 130 ms that their disks are old | Left. They then switch to the new generation |

`require_second_operator` otherwise held across a failover, a recovery and a restore. A confirmed request could not be used twice, nor one of a revoked token once, and concurrent revocations left two operators.

**A wrong guess.** A replica that rejoins on an empty disk, while the leader is dead, seemed able to lose the start of a group's change without a recovery, and so to serve the plan.
It cannot: a bare majority commits only after most witnesses have the position. `models/planned-change.pml` now covers the recovery, in 338,073 states, with four variants that must fail.

## Changed tests

| Test | Judgement |
| --- | --- |
| `SlowLinkTest`, `BlockingScorerTest`, `ScorerSandboxTest` | Each former known issue now asserts success. The first scripts the kernel's answer, which `NettyNetworkTest` covers on a socket |
| `ScorersIT` | As strict. It blocks the copy from other workers to keep its case, and `ScorerDistributionTest` covers the copy |
| `UpgradeIT` | Stricter: it backs up before the finalization, and checks the refusal after it |
| `HomeCoordinatorTest` | It no longer requires refusals at a slowdown of 6, and requires 20 at 7. It has gained a bound on misses |
| `TraceExportIT` | As strict. It repeats a query until the intended coordinator has run it, and never an assertion on the trace |
| `DiskFaultTest`, `MergeLimitsTest`, `TableTest`, `SliceTest`, `DecisionLogTest`, `RecoverCommandTest` | As strict, for a new format number, type or message |
| `TimeRuleTest` | It scripts the price of a copy, so nothing checked that a busy node's task waits longer. `CostModelTest.taskCostsMoreInABusyPool` now does |
| `RecallDriver` of the simulator | It required a job to succeed during a `scorer_error`, which the manual does not promise. It now accepts only an injected failure that overlaps one, and checks the repeated job. It does not check that the fault covered every worker that tried the row |
| `SimulatedRaftGroup` | It loads a stored seed without a leader. It checks nothing less |

`ColumnFilterTest`'s property also passed 25,000 new seeds.
