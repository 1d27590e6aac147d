# Separate timers for pins, batches, writes and reads

**Problem.** Two targets pull in opposite directions. On `screens-only` a screen should take 5 ms, and took 38 to 50. On the fleet at 40,000 scans/s the engine should take
450 µs for each scan, and took about 1,200. Neither cluster lacks CPU time at its coordinators, so utilization cannot tell them apart.

Three waits made up the screen's time:

1. One timer released the pin, the write and the rows after 15 ms × (1 + the workers' utilization), which is 27 ms there.
2. A replica charged a commit 4 ms times the square of its waiters, so more frequent writes would have waited up to 20 ms there instead.
3. The batch size weighed one batch's running time against the price of an exchange for all queries. At a utilization of 0.8 that gave batches of 15 ms, to score and again to join.

## The rule for the interval

These options were compared by arithmetic, with 0.6 ms for each message.

| Rule | `screens-only` | Fleet | `engine-overhead` |
| --- | --- | --- | --- |
| Wait only while CPU time is scarce | 0 | 0, at 1,700 µs for each scan | 0 until it saturates |
| Least sum of latency and CPU time, which is a square root of the rate | 2 ms | 11 to 20 ms | Under 1 ms, at over 15 µs for the messages alone |
| Messages may cost 15% of their rows' work | 2.5 ms | The limit | The limit, even when idle |
| **That, plus one core for the cluster times the square of the idle share** | 2 to 4 ms | The limit | 5 ms when idle, and the limit when busy |

The writer sends its interval with each write, and replicas pace commits by it. That replaced the pacing [by waiters and by bytes](scan-commit.md).

A sweep's first reads wait for the coordinator's next write, and leave in the same packets. Nothing on the wire changes, and a read still leaves after its pin and names its epoch, so P8's proof is the same.

## Real processes

These runs are of the first version, "Pace pins, batches, writes and reads by separate timers", before its rebase and before [home coordinators](home-coordinators.md). Each is one run of 10 or 15 s without faults on an idle 32-core machine, with no violation.
**The final version was not run at full size, and none of these targets is shown to be met.**

| Workload | Target | Before | After |
| --- | --- | --- | --- |
| `screens-only`, `throttle`: p50 and p99 in ms | 5, 15 | 45 to 50, 67 to 84, in earlier runs | 6.5, 42.5 |
| The same, `cgroup` | 5, 15 | | 5.6, 36.9 |
| `peak-cell` at 4,000 scans/s: engine µs for each scan; `belt` p99 | 450; 35 | 1,237; 30.5 | 894; 35.5 |
| `engine-overhead` at 160,000: µs for each scan; screens missed | 15 | 42.4; 0.02% | 48.0; 3.1%, while the host delayed the processors for 53 s, against 7 |

Both runs of `engine-overhead` saturated their coordinators, which took 21 to 24 µs. Intake nodes and rule workers took 10 to 11 each.

The mean screen of the first row, in ms from its arrival at the coordinator:

| Stage | Ends at | Consists of | Floor |
| --- | --- | --- | --- |
| Pin | 2.2 | Its timer and a round trip | 0.3 |
| Write | 4.2 | 2.3 for its timer, and 1.9 for the third sync | 1.2 |
| Join | 7.4 | 2.3 for the scoring task, 3.4 for the join task, and 1.7 for the timer and the screen's last row | 1.9 |
| Answer | 7.6 | The last of the three | 1.9 |

The floor is an estimate for a free engine. Under the CPU limits, two rows take 0.33 ms to score and 1 ms to join, eight workers at 80% queue them for 0.2 ms, and each hop takes 0.2 ms.
The client adds about 0.5 ms. The rest of the gap is queueing: the engine's 49 µs for each scan lift the join workers from 80% to 91%, and the coordinators take 0.8 cores.

On the fleet, a p99 of 35 ms allows about 40 writes a second to each of 400 replicas. At the 680 µs that a write and a read took on the cell, they are 270 of the 450 µs.

**What it costs.** A small cluster spends its budget of one core. With 8 intake nodes at 800 scans/s on five shared cores, the final version took 1,519 µs for each scan against 1,375, for a p50 of 10.6 ms against 12.0; the host stole 7.6 s from that run and 0.3 s from the other.
And the interval grows as the work shrinks: a quarter of `screens-only`, with two rule workers, had a p50 of 22 ms there.

## Each mechanism by itself

Cells are simulated with the final version and one seed, as in the next section.

| Mechanism | Workload | Without | With |
| --- | --- | --- | --- |
| Screens' batches are as long as their interval | `screens-only` | 13.0, 27.4; 199 | 8.1, 21.5; 221 |
| Reads share the writes' packets | Cell | 17.7, 29.5; 803. Sweeps take 11 ms | 20.0, 31.0; 572. Sweeps take 32 ms |
| The same, without reuse and past the capacity | Cell at 7,400 scans/s, two seeds | 21 of 2,416 sweeps missed; 635 | 26; 597 |
| All | `larkspur-peak` at 40,000, without faults | 14.3, 29.2; 1,146, with the earlier wake-ups | 24.2, 39.4; 538 |

Without reuse the cell takes 778 µs, with a p99 of 50 ms. With deadlines of 100 ms it missed none of 15,839 screens.

## Corrections to the first version

Cells are simulated, with one seed: the p50 and p99 of screens in ms, and the engine's µs for each scan. *Cell* is `peak-cell` at 4,000 scans/s without faults.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| The budget's work share shrinks to no less than 40%. A moment of full workers had stretched the interval to its limit | `screens-only` | 7.0, 34.5 | 7.0, 22.1 |
| It does not shrink at all. Rejected: the join workers saturate | The same | 7.5, 20.3 | 7.7, 27.5 |
| Workers are ranked by the remaining time of their tasks, not by their number. Rejected: no gain | The same | 7.0, 22.1 | 7.5, 20.3 |
| The last batch may be half as long again, and pins keep the writes' interval. A worker slower than its pool's mean had left a row for a second task | Cell | 18.6, 30.1; 722 | 19.8, 30.8; 560, of which about 40 are [cheaper simulated wake-ups](#the-simulator) |
| Ticks of 4 ms. Rejected: the fleet has no 2 ms to spare | Cell | 19.8, 30.8; 560 | 22.3, 32.5; 535 |

**Wrong guess: that the number of running queries could bound the interval.** It is least just after a write, which is when the next one is scheduled. On real processes, the cell wrote every 19 ms where 25 were allowed. The mean number is now used.

## The simulator

It charged every wake-up of a worker 170 µs, and so predicted a p50 of 16.7 ms for `screens-only` where real processes took 6.5. The cost now rises from 20 µs to the full one over 4 ms of sleep, which gives 7.0 ms.
The profile `high`, which the fault tests use, is unchanged.

## Retries to replicas that are behind

One run at 30,000 scans/s on five crowded cores collapsed: a write took 1.6 s. Its trigger was not found, but the code showed an amplifier. Any reply made every batch older than 100 ms eligible for a retry.
With syncs of 200 ms on the virtual clock, 500 writes caused 2,076 retries. A reply now names the latest request that it covers, and only earlier batches are repeated at once, which leaves under 200.

## Profiles

They are of real processes on a shared machine, and are flat. Shares are of each role's engine time.

| Cost | Share | Outcome |
| --- | --- | --- |
| The general parser of HS codes, for codes like `1234.56.00` with an unknown subheading | 22 to 35% of a rule worker | A fast path leaves 7%, for full-width digits |
| Capturing lambdas and records' `hashCode`, which run through method handles | 4 to 5% of every role | No C2 flag separates their trap limit from that of untaken branches |
| `fdatasync` also writes the inode, on ext4 without a journal | 4 to 6% of an intake node | It depends on the file system |
| Progress reports, health probes, pings and Raft heartbeats | Under 5% of the cell's packets | Left |
| A replica's whole handling of reads | 4% of an intake node at 30,000 scans/s | See below |
| Parsing a page and adding its rows | 6% of a coordinator at that rate | See below |

**Digests of rows that the home already has were not built.** Their estimated 12% came from reads that no longer need a packet, and sharing the write's packet has taken that gain. A digest would save only a part of the
last two rows, because the replica must still find the rows and the coordinator must still add them. It would also need a second copy of recent scans on the home, and a new proof of P8.
