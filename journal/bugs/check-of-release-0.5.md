# A check of the protocols of 0.5.0

**Found by** an independent tester (a model), which wrote none of the code: no loss and no wrong answer, and three checks that tests had dropped.

## Histories on real processes

A throwaway harness with its own matcher recorded HTTP requests and responses. Its scorers, one of them `on_demand`, gave other scores under each digest.
Rules changed about every second. It checked P1 to P6 and P8, each proposal's outcome and its audit events. The machine was busy.
Runs 1 to 4 used the commit "Add recall jobs". Run 5 took 40 s on "Report the figures for capacity and rule changes", and five of its successful jobs had `since_scorer_digest`.

| Run | Faults | Screens; sweeps; recalls answered | Rows checked | Of `rebased_row_count` | Activations | Proposals | Jobs succeeded; failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 19 pauses | 382; 119; 38 | 359,933 | 71,160 | 16 | 48 | 6; 8 |
| 2 | 3 kills, 3 empty disks, 1 old disk, 3 pauses | 880; 270; 76 | 755,744 | 125,488 | 36 | 123 | 8; 11 |
| 3 | 3 decommissions. Five times during their copies, the catalog leader and an intake node were killed; one destination lost its disk | 1,057; 210; 68 | 741,654 | 125,424 | 44 | 146 | 11; 10 |
| 4 | An upgrade from 0.4.0 and its rollback | 1,792; 3,784; 859 | 1,187,360 | 64,342 | 28 | Refused | Refused |
| 5 | A coordinator and a catalog replica killed, 1 pause | 231; 570; 150 | 184,429 | 11,464 | 16 | 27 | 25; 4 |

- Each failed job had `VERSION_CONFLICT`, as after an activation of scorers. 215 answered sweeps named a digest.
- After run 3, sweeps returned each of the 78,112 confirmed scans of one origin once, and the feed had the verdict of every answered screen.
- Rule statistics were exact in runs 1 and 5. After run 3 they had `estimated`, and were within 0.6% of the feed's counts.
- Under `require_approval`, ten kinds of direct change and approvals by the proposer and by other roles were refused. So was an expired token, on every route but `/health/ready` and on open connections.
- Eight successful responses of runs 2 and 3 came over 500 ms late while no coordinator was paused. The harness's garbage collector is the probable cause: runs 4 and 5 disabled it, and had none.
- Of four simultaneous `scorers publish` commands, two were refused with `VERSION_CONFLICT`.

Not run: finalization and matching version 5, kills in a mixed cluster, `require_second_operator`, and schedules, jobs or planned groups across a catalog recovery or restore.

## Dropped checks

| Check | Now |
| --- | --- |
| `InvariantMonitor` no longer compared two joins of a row that saw other `on_demand` scores | Their demands must be equal, and their enforcing rules too if both saw the needed scores |
| `TruncatedListsTest` had lists that were edited after a truncation | `ChangeResolverTest.truncatedListNeedsAConfirmationAlsoAfterAnEdit` |
| `PublisherTest` had a dry run with an item of only filler letters | `ChangeResolverTest.previewRefusesAnItemOfOnlyFillerLetters` |

All three pass. A recall's first join may rightly lack a needed score, so only the check of results shows that its verdict is not used.
