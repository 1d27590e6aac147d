# Distributing and activating rule versions

## Problem

A version must reach up to 350 join workers before queries pin it, a small change must cost O(change), and stragglers must
not block it.

## Decisions

These were chosen by reasoning and checked by tests; the alternatives were not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Content hash | A chain: SHA-256 of the previous hash and the delta. A worker verifies it with no other state | A hash of all rules is O(catalog). A sum of per-rule hashes needs each worker to keep a hash for every rule |
| Which workers are healthy | Those that answer the leader's announcement within 150 ms | Heartbeats cost every worker a wake-up while nothing changes |
| Content in the announcement | None. A worker whose content is delayed still answers, and so counts as healthy but not ready | With content in it, delayed workers look dead, and 80% of the rest can be almost nobody |
| Large messages | The receiver pulls chunks of 256 KiB | One frame of 20 MB blocks an event loop, and the pins behind it |

With 350 workers, a change takes fewer than 6 messages for each worker, and the 2 s after a restart of all replicas fewer
than 3 (`RuleDistributionTest`).

## What failed

The leader first stopped announcing at activation. A small change is activated within milliseconds, so a worker that lost
its one announcement lacked the active version until its next subscription, 2.02 s later in the test. Announcements now
continue for a second, which brought that under 200 ms.

## Congestion collapse at 584 workers

In the simulator, 584 join workers never got their first 20,000 rules. A replica answered each chunk request at once, in 4 ms of its loop.
With 117 workers for each replica, a chunk therefore took 490 ms, and its timeout was 100 ms. Each repeated request was served in full, until
a download failed after 8 attempts and started over. A fetch was repeated from 40 ms, and each answer carried the first 64 KiB.
The times are computed from the simulator's costs.

| Change | Purpose |
| --- | --- |
| The sender queues one request for each transfer. It answers a repeated one with an empty chunk, after which the receiver waits 500 ms | A timeout no longer multiplies the work |
| It yields its loop for 1 ms after each 256 KiB | A pin waits for one chunk, not for all |
| A blob over 8 KiB is offered without content | A repeated fetch is cheap, and changes of 8 to 64 KiB are paced too |

They were not measured separately. With 600 workers and changes of 20 to 20,000 rules, the replicas now send under 1.1 times the necessary
bytes, and no pin takes 30 ms (`RuleDistributionTest`).

The queue is round-robin. Finishing one worker after another would stagger the index builds, but the leader activates at half of the workers
after 2 s, so a long transfer would leave half of the capacity without the version. The replicas still send every copy. Workers that serve each other
would make the time logarithmic in their number; that was not built.

## Activation by capacity

A share of the workers says nothing about whether they can carry the load. In a 25 s variant of `version-skew` under cgroup limits, with one rack
slow and another lacking the version, the rule of "half after 2 s" activated onto too few: 65 of 817 sweeps missed. Coordinators made it worse,
because the idle workers without the version counted as capacity, and as alternatives to move rows to.

Workers now report their capacity and use, and the leader waits up to 8 s until the holders can take all the work at 65% utilization.
The same run then missed none, and its slowest acknowledgement went from 4.2 to 7.0 s. The planner's fix and cheaper index builds came in between, and
the three were not separated.

## Acknowledgement under CPU limits

**Problem.** T5 asks for 250 ms and 2 s with replicas and workers at half a core, under C1, and the workers half busy. The runs below use the
command in [rule-index.md](rule-index.md#acknowledgement-times), with temporary trace points. Its import falls inside a slow rack, as in the full
workload, and its revert outside. Each column is one run, so a difference under about 50 ms means nothing.

| Step of the import (revert), ms | Start | A to E, seed 1 | With F, seed 2 | With G, seed 2 |
| --- | --- | --- | --- | --- |
| The client encodes, and the leader has the request | 220 (218) | 262 (122) | 285 (102) | 979, with an election (78) |
| Validation | 770 (801) | 573 (329) | 569 (376) | 541 (330) |
| Its thread's CPU | 284 (303) | 194 (133) | 194 (150) | 187 (123) |
| Raft | 220 (255) | 310 (191) | 352 (332) | 359 (292) |
| Until the median worker has the bytes | 109 (76) | 88 (127) | 116 (91) | 112 (70) |
| Until it has the index | 1,264 (1,197) | 655 (426) | 391 (170) | 347 (156) |
| Its thread's CPU | 134 (120) | 120 (93) | 51 (29) | 50 (27) |
| Until the activation is proposed | 441 (293) | 555 (301) | 273 (81) | 131 (149) |
| Activation, handover and the last pin | 236 (188) | 65 (111) | 51 (216) | 89 (123) |
| Acknowledged | 3,261 (3,029) | 2,509 (1,611) | 2,038 (1,374) | 2,558 (1,198) |

Nothing in a 20-rule change was proportional to the catalog: the leader and each worker used about 1 ms of CPU. Its 142 to 459 ms were waits:
20 ms after a redirect, 10 to 17 ms for each of two commits, 20 to 80 ms for the workers and the activator's tick, and a handover of 60 to 220 ms.

| | Change | Gain by itself |
| --- | --- | --- |
| A | Parse a canonical rule without protobuf messages, store its bytes without encoding it again, and sort once instead of filling a `TreeMap` | In one C1 JVM, validation fell from 235 to 146 ms of CPU, and a worker's build from 84 to 74 ms. The encoder, without lists for absent conditions, fell from 70 to 51 ms |
| B | A hash table in front of the binary search for each id | 146 to 118 ms |
| C | End the handover when no old sweep runs ([version-pin.md](version-pin.md#ending-the-handover-early)) | The median handover fell from 92 to 34 ms |
| D | Follow the first redirect at once, wake the activator when a grace period ends, and weigh stragglers by capacity | A redirected change reached the leader in 10 to 17 ms, from 35. The other two were not measured separately |
| E | Pace a build by the CPU that queries leave idle, instead of 15% | Most of 1,264 to 655 ms. One sweep missed, while each worker took 120 ms of CPU sooner than before |
| F | Commit the leader's compiled rules with the delta, in entries of 496 instead of 256 KiB | A worker's CPU fell from 120 to 51 ms; in one JVM, from 89 to 30 ms with the hash. It costs the leader about 25 ms of CPU, and Raft 40 to 140 ms for twice the bytes |
| G | Pace at 25% or more, and do not count the capacity of a worker that is still installing the active version | The change after the import took 267 ms, from 1,993. An idle slow worker's estimated speed drifts to its nominal one, so the leader had waited for it |
| H | A new leader connects to the workers at once, and they fetch on that connection | Its first announcement had taken 55 to 100 ms to produce an offer, against 3 to 20 ms |
| I | Up to four reads of a socket in each poll. A busy coordinator polls every 4 ms, and took 64 KiB each time | The import reached the coordinator in 21 to 25 ms, from 14 to 125; once, 261 ms |

With everything, four runs took 1.59 to 2.25 s for the import and 1.23 to 1.43 s for the revert, and the median 20-rule change 110 to 147 ms, from 189.
The start was measured once, not alternately: for most of the time left, the hypervisor stole 30 to 45% of the guest. Two runs with about 300 s
of steal, in which a fifth of the screens or more missed, are not counted.

### Where to compile

| Option | Assessment |
| --- | --- |
| Make each worker's compilation faster | After A its profile is flat. The estimate for rewriting it was 87 to 63 ms |
| Every replica builds the whole index and serves it | Not built. It adds about 0.35 s after the commit, and all replicas would be throttled and collect at once, which stalls pins |
| The leader serves the whole index, or relays it | Not built. Alone it would send 3 MB to each worker from half a core, and a relay needs a choice of sources that avoids slow replicas |
| Workers compile the request during validation and commit | Not built. It hides the most time, but saves no CPU, and feeds workers input that may be refused |
| **The compiled rules travel in the log entry** | Chosen. Validation produces them anyway, and every replica can serve them at once. Workers still build the tree and the filter |

Compiled rules from another release could silently miss matches. Their format therefore names a version, the Java release and the scorers, and
`CompiledRulesTest` fails if the bytes change under the same version.

### What failed

- I expected the workers to be the only large part. The leader's validation was a quarter, and a third of it was encoding rules that were already canonical.
- Connecting to the workers whenever a replica leads broke the bound on messages after a restart of all replicas. Only a former follower does it.
- Ignoring the capacity of every worker that lacks the active version would be simpler than G. It was rejected, because the leader would then never
  wait again for a rack whose versions arrive late.
- In two runs the load generator stalled for 47 and 80 ms while it encoded the import, which took over 350 ms, and in one three screens missed. A profile of
  another run had 36 ms of that thread in ZGC's relocation.

### Open

- The leader is bound by its quota for about 0.9 s: validation, of which a fifth is two SHA-256 passes without an intrinsic and a fifth the sort; two young
  collections of 35 to 70 ms, mostly first touches of the old generation's pages; and Ratis, whose append path runs too rarely to be compiled.

## Slow acknowledgements

**Problem.** The slowest acknowledgement was 9 s on `version-skew` and 15 s on `crash-recovery`, and T5's runs had 8 late changes of 36. I traced
each step on real processes under cgroup limits. Builds and tests ran on the same machine at a low priority.

| Symptom | Cause in the trace | Change | Result |
| --- | --- | --- | --- |
| 15 s | Not the loss of the majority, which lasts 4 s and delayed a change for 2.3 and 3.2 s. A change is due at 93 s, just as the partition ends. It is dropped, the coordinator then answers pings, and the client hedges after half of 30 s. With a partition that ends at each change, two took 15.08 and 15.05 s | Hedge a small change after 1 s, and ping after 25 ms of silence | Two dropped changes on `smoke` took 1.03 and 1.02 s. The full seed 3 was not rerun |
| 8.4 s, twice in 32 s of `version-skew` | The holders had 9.3 and 9.7 cores for 7.5 and 6.5 busy ones, so the leader waited for the delayed rack. That rack fetched one version after another, so its delays added up | Offer up to 8 deltas for one fetch | One worker's lag was 7, 11, 16 and 19.5 s, and is 5.4 to 7.3 s. This shortened no acknowledgement in that run |
| | The leader never asked a ready worker for its load again | Poll every 750 ms | 4.8 s at most, with no miss before or after. The load is near the threshold, so the wait ends at a low sample; 8 s remains possible |
| Imports of 2.56 and 2.18 s | The 24 healthy workers reported 5.7 and 5.4 of their 12 cores, because the build had lowered their measured speed. The leader waited another 530 and 670 ms for the slow rack | Report the load before the build | That wait is 0 to 60 ms. Imports took 1.36 to 1.63 s in four runs |
| 260 to 320 ms after an import | The table's merge, for which one change waited 84 ms | Merge on bytes and offsets | In three alternating C1 JVMs, the first merge fell from 25 to 43 ms of CPU to 12 to 14 ms, and from 19 to 10 MB. Six of seven such changes took 137 to 247 ms |
| 1.2 and 1.5 s | The leader is in the slow rack. Forced, it took 1.02 s | It steps down after four stalls | 558 and 386 ms, still late: the election, and the new leader's cold code |

Without a slow leader, the old build had 17 of 18 small changes in time, so that share did not measurably improve. Six runs of the new code,
three of them with the staggered start below, had 50 of 54: two followed a step-down, one (420 ms) a pause of the leader, and one (286 ms) went
through a coordinator in the slow rack.

### What failed

- A stall first had to last 30 ms. An idle leader at 0.05 cores is only 15 to 20 ms late, so it was detected during the change, after Ratis had already elected another.
- I expected the offers of several deltas to end the 8 s waits. The load poll ended them first.
- **Staggering the workers' start of an import** over 350 ms (commit 5819e80), because all of them download, collect and build at once, which about doubles
  the median sweep in that second. It is not in the product:

  | Seeds 1, 2, 3 | Commit to activation, ms | Import, s | Median sweep in the worst second, ms | Misses |
  | --- | --- | --- | --- | --- |
  | At once | 447, 567, 480 | 1.56, 1.63, 1.57 | 81, 122, 131 | 0, 0, 2 |
  | Staggered | 602, 769, 670 | 2.05, 2.34, 1.65 | 96, 106, 98 | 0, 1, 0 |

  The two late imports went through a coordinator in the slow rack, and reached validation after 562 and 622 ms instead of about 160.

### Open

- An import during the slow rack can still cost a query or two. A lower `PacedExecutor.MAX_UTILIZATION` was not tried.
- A client that sends only rule changes does not know which coordinators are slow.
- A leader that steps down names no successor, which would save the election timeout.
- A repeated change can be refused while its first attempt is still at a paused coordinator. If another change makes it valid before that coordinator
  resumes, it takes effect after the refusal. The earlier failover lets shorter pauses do this. It was found by reading, and not observed.

## A second large import

A leader with 64 MiB of requests in progress redirected a further write to itself. After 3 s without progress the coordinator reported `OUTCOME_UNKNOWN`.
A refusal would be wrong if an earlier leader had appended the same request, so the leader reports progress without accepting the request, and the
coordinator repeats it until there is room.

## Activation by load alone

**Problem.** Five thresholds and three timeouts decided an activation. A version that 79% of an idle fleet held waited 2 s, and one whose holders would be 66% busy waited up to 8 s.

One rule replaced them: the holders have the capacity for the whole load, plus a quarter of the fleet's spare capacity. A fixed utilization would activate on a single worker
of an idle fleet, and never in a fleet that is busier than it. Other shares than a quarter were not tried. `version-skew` in the simulator, three seeds:

| | 20-rule changes: median, p90, maximum, ms | Screens missed, of 674,839 | Sweeps missed | `sweep` p99, ms |
| --- | --- | --- | --- | --- |
| Shares and timeouts | 1,549, 2,970, 7,220 | 0 | 0 | 139 |
| Load alone | 1,147, 1,416, 1,497 | 1, attributed to a stalled node | 0 | 155 |

Versions reach those workers up to 1.5 s late. After these runs, a worker that has not answered the current announcement was made to count as saturated.

## A change after a majority returns

[The promise check](promise-check.md) once saw 4.4 s, on a starved host. To trace it, three of five replicas in an idle cluster of 15 processes were paused for 1.5 to 4 s. In the starved rows all
nodes shared one core with 16 busy loops, and a change that is refused after one commit separated the election from the rest. One run each, in ms:

| | d38593a | Now |
| --- | --- | --- |
| Not starved: until a change is acknowledged, 18 returns | 66 to 705 | 68 to 709 |
| Starved: until the first commit, 10 returns | 778 to 5,439 | 923 to 2,563 |
| Starved: the change after it | 307 to 872 | 451 to 1,196 |

So the seconds come before the first commit, and only without CPU. I had expected the activator's wait of 2 s. On that host one commit takes about as long as the election timeout of 200 to 400 ms,
so elections probably repeat; Ratis's own log was not read. The timeout stays, because a longer one would delay every ordinary failover. Ten samples do not show that the two builds differ.

## Acknowledgement times on the rebuilt engine

`version-skew` had shown a change of 3.4 s. I traced the leader's decisions, in the simulator and on five 8-core virtual machines under cgroup limits, with 40 clients on a sixth.
The real runs had 104 to 442 s of steal.

| Without `rule_delay` | 20-rule changes within 250 ms | The others, ms | Imports and reverts, s |
| --- | --- | --- | --- |
| Simulator, seeds 3 to 6 | 175 of 176 | 522 | 0.50 to 0.98 |
| Real processes, seeds 11 and 12 | 85 of 88 | 1,073; 1,049; 323 | 1.14 to 1.89 |

The three slowest were sent at the instant when the leader's rack became ten times slower. At 0.05 cores the leader cannot finish a change in time, and it needs four stalls
and a transfer to step down; the next change took under 180 ms. The cause of the 323 ms was not established. The simulated log had ignored the request to step down, so with seed 3 every change
took 440 ms or more for 15 s. It now transfers the leadership.

With `rule_delay`, the table counts from the first report in which the holders' capacity reached the load at the activation, until the activation. Its commit and the last pin added under 12 ms with seed 1.

| With `rule_delay` | Within 500 ms | Slowest, ms | Median acknowledgement, ms | `sweep` p99, ms |
| --- | --- | --- | --- | --- |
| Real processes, seed 13 | 44 of 44 | 400 | | |
| Simulator, seed 1 | 45 of 46 | 2,075 | | |
| Simulator, seeds 2 to 4 | 136 of 138 | 613 | 1,135 to 1,181 | 156 to 171 |
| The same, requiring 5% of the spare capacity instead of 25% | 136 of 138 | 626 | 949 to 991 | 203 to 247 |

The slow change is the import: it took 3.3 s on real processes, of which 306 ms followed that report. With seed 1, holders of 8 cores faced a load of 7.3 to 8.6 for two seconds. The smaller share
removes no late change and slows the sweeps, so the quarter stays.
