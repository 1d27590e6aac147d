# Bans that wait

## The problem

Four known issues delayed a ban or activated it too early. A ban that followed the commit of a large change waited until the workers had indexed that change, once for 14 s.
The other three came from the leader's guesses about silent workers. It could not tell a dead worker from one that only it failed to reach, so it waited 3 s for each version
if most were silent, added an allowance for the size if all were, and ignored up to half of them at once. It also summed every worker for each worker's report.

## Options for the large change

| Option | Assessment |
| --- | --- |
| Activate the ban's version without the large change | Not built. Versions are one chain, and P1 needs the reported version's rules |
| Commit a revert, the ban, and the large change again | Not built. It triples the largest entries, and the history shows changes that nobody made |
| Discard the committed version | Not built. The witnesses have recorded its hash, and would stop the catalog |
| **Index before the commit** | Chosen. The change has no number until workers can serve it, so nothing is behind it |

A worker applies the staged change to whatever version it holds, and after the commit replays the versions that came later. That gives the committed rules if no rule id is in both,
which the leader checks. The log entry then names the staged change, so every replica's announcement can tell workers. It still has the delta, for workers without the index.

A patch from the leader would also cover overlapping ids. It needs another transfer and checksum, and a second staging handles that rare case with no further code.

Only the leader has the content before the commit, and it would serve all 16 roots of the tree alone. Followers therefore act as caching proxies, with the class that workers use.

## Silent workers

After 60 ms the leader also asks a silent worker through a follower, which relays the report. Silence then means that the worker is down, so the allowance for the size is gone, and the long wait applies once
to each outage instead of to each version. Reports trigger a check at most once in 10 µs times the number of workers, which makes the leader's work for each report constant.

## Measured

Real processes on four shared cores without CPU limits: three replicas, three rule workers, no queries, and a ban 200 ms after each acknowledged one. Each cell lists one cluster's runs. The builds also differ by unrelated changes.

| Change | Before: import, s | Slowest ban, ms | Staged: import, s | Slowest ban, ms |
| --- | --- | --- | --- | --- |
| 20,000 rules, no bans | 0.64, 0.67, 0.69 | | 0.80, 0.90, 0.85 | |
| 20,000 rules | 0.90, 0.76 | 455, 332 | 1.30, 1.34 | 382, 330 |
| 100,000 rules | 3.40, 5.27 | 2,165, 2,632 | 5.50, 6.13 | 1,355, 1,377 |

Idle workers index 20,000 rules so fast that staging gains nothing there, and it makes the import slower. The first ban after an import took 21 to 91 ms.

One simulated run of `version-skew` (seed 7, 55 s, with `rule_delay` of up to 1.5 s) acknowledged its 20-rule changes in 0.49 to 1.16 s, the import in 1.87 s and its revert in 0.96 s.
It missed none of 138,292 screens, and refused 1 of 1,604 sweeps.

## A smaller log entry

An import of 20,000 rules took 1.50 to 2.09 s on five shared cores, with replicas and workers at half a core and the workers 50% busy. In the slowest, validation took 1.05 s, staging 0.4 s and the commit 0.5 s.
The compiled rules were 1.8 of the entry's 3.3 MB, although the workers already had them. The entry now omits them if 90% of the capacity has the staged index.

Validation takes 330 ms of CPU time under C1, and 700 ms the first time. Its profile is flat: compiling is 39%, checking new items 12%, parsing 12% and SHA-256 9%.

`StagedIndex.isAwaited` was suspected of delaying a change. By reading, a worker ignores an offer only while it still builds the previous committed version, which it needs first, and the next poll repeats the offer within 150 ms.

## What failed

- A worker whose download of the staged change failed first reported it as staged, so as not to delay the commit. The ban was then behind the large change again. It now repeats the download.
- With checks batched, the leader skipped the state in which the holders were still too few, and so never started the grace period.

## Open

- A ban still waits for the large entry's Raft commit, and for a second validation if it has overtaken a change that is ready.
- The first version, a restore and a new matcher are not staged, and a worker that only followers reach gets a change after its commit.
- A large change with a `base_version` conflicts with a ban that overtakes it, and staging lengthens that window.
