# One bound for writes, purges and recoveries

**Problem.** Five bugs (K76 to K80) had one cause. The catalog declared a time as expired after an increase, from its leader's clock plus 60 s. Recoveries, copies and recalls trusted that time. Writes and purges ignored it.

**Invariant.** Let B be `Topology.computeExpiredBeforeMillis`. No scan before B is confirmed, and no watermark passes B. Inheriting a watermark then drops only scans whose retention had ended under the catalog's setting of the time.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Refuse scans before the recorded time, and change nothing else | With the leader's clock behind, writes are still accepted below real watermarks. A new cluster could not raise its retention and then load last week's scans |
| Inherit a watermark only once a quorum of lower peers is ruled out | Watermarks always differ slightly, so after an increase every restart beside a stopped peer would wait for the new retention |
| A watermark for each group | It stops the spread between groups, but replicas of one group still purge at different moments. It also needs a new format |
| The catalog commits each purge | Its log would grow with time, and a full catalog disk would stop all purges |
| Each node takes the bound from its own clock when it learns of the increase | A node that was down computes a later bound, and a new disk none |
| **A pin before each purge, and a bound from the reported watermarks** | Chosen |

## Why the choice is safe

- A purge uses a time from before its pin. If the pin misses an increase, that time precedes the increase's acknowledgement.
- A node reports only once it has the new retention, so its watermark can no longer rise by the old one.
- Until the reports are in, B moves by the old retention, which is above every such watermark. It may fall afterwards, because nobody has purged above the reported value.
- A silent node may have purged anything that has expired, so B then stays where it is, by the median of the reporters' clocks.

## The full disk

A pin needs the catalog, which may share the full disk and be unable to answer. So a full disk purges without it after 10 s. A node whose purges exceed B sends no report, and counts as silent.
The watermark thus counts as premature: the replica refuses the range, and its peers keep the scans. Waiting instead would keep such a machine full until an operator deletes something.

## A wrong first version

Such a node first capped its report at B by its own clock. The script for K79 passed once, and showed the bug in its second run: the nodes had started with slow clocks while the increase was pending, and reported that they had purged nothing.
The increase now stays pending until their clocks are past their purges. If every clock stays behind for the previous retention plus 15 minutes, a store takes its purges for those of a formerly fast clock, and reports without them.

## Evidence

`RetentionBoundTest` runs random sequences of late scans, increases, decreases, missed topologies, empty disks and starts with slow clocks against a model. The build runs 40 seeds, and `-Dretention.seeds=N` more.
