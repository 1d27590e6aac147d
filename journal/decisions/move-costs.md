# Moving a task by cost

**Problem.** Plans were chosen by cost, but a running task moved by thresholds: at once if its node was silent, and otherwise after a quarter of its time and a multiple of its own usual latency.
With a scorer of 5 ms under a CPU quota, a call silences its own worker, so one costly row was copied to seven workers in a simulated trace. On real processes, tasks stayed on a slow node until their deadline, because that node's
latency counted as usual and the budget of duplicates was spent beside idle workers.

[docs/scheduling.md](../../docs/scheduling.md#replanning) describes the result. `MoveCosts` compares staying and moving in the optimizer's unit, once the task has left its validity range.

## Options

Simulated with `--reuse off`, as missed screens and sweeps. `rack-stampede` ran for 40 s on two seeds (260,611 and 4,041 queries), and `peak-cell` at 7,000 scans/s for 30 s on six (504,025 and 17,933).
`hot-spots`, for 25 s on two seeds, missed nothing in the four variants that ran it. Misses come in a few bursts, and other changes landed between the rows, so only large differences count.

| Variant | `rack-stampede` | `peak-cell` | Outcome |
| --- | --- | --- | --- |
| Thresholds | 2, 7 | 0, 2 before the other changes; 0, 5 beside them | |
| Costs alone, from the usual latency on: "Move a late or silent task when that is cheaper" | 0, 3 | | Removed by "Cost a late task's move only outside its validity range". It duplicated tasks before their workers' own checkpoints. A row with a scorer's lock reached three processes instead of one |
| The same, counting only the deadline's part of a delay | | | Seven tests still failed. A burst of sweeps sent 52 reads instead of 30 |
| Costs outside a validity range of a quarter of the time | 1, 1 | | Kept |
| "Cost a copy on a typical node, and fuse a cheap scorer with a costly one", with more budget in an idle pool | 4, 6 | 0, 14 | Kept for the real run below |
| The same with a lower price, in case the price delayed useful copies | | 3, 16 | A wrong guess: the work ratio rose from 1.009 to 1.015 |
| "Wait longer before duplicating the task of a busy node" | | 2, 6 | Kept. Near capacity a late task only queues, as its copy would |

On eight real workers with a slowed rack and no heavy rows, the fifth variant missed 3 of 2,152 screens against 7, and none against 3 while the rack was slow. That is one run each.

**What remains.** Parts of sweeps, lost tasks and refused ones still follow rules, as does the budget. The cost model never moves a task inside its validity range, and no measurement shows it better than the thresholds near capacity.

**Test.** `TimeRuleTest`, `HealthRuleTest` and `ReplanTest`.
