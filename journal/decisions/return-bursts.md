# Bursts when nodes return and when load begins

## Problem

On 0.5.0, a fleet that had been ready for two minutes failed 57,000 queries in its first 3.5 s at 160,000 scans/s, and one at 40,000. The same run's later step from 40,000 to 160,000 failed almost none in its first second, so the cause was first use and not the step.
`coordinators-killed` missed 2,500 screens after the restart, and a fleet was still degraded two minutes after a zone's return. The limit is no miss: the capacity sufficed each time.

Local figures are from three to eleven cores of a shared machine, with TLS and `cgroup` limits, one run each. Its load makes miss counts unreliable, so most steps are judged by CPU time, from each thread's `schedstat` and the JVM's compilation log.

## Causes, and each change by itself

| Cause | Evidence | Change | Result |
| --- | --- | --- | --- |
| **At its first write, each intake node sent several progress reports to every catalog replica,** one of them for each new writer. Pins waited behind those, so clients hedged, which made more writers | On the fleet, the first answered screens waited 84 ms for their pin. Those of the first 40 ms took 129 ms, against 15 later. The simulator shows the same: 136 ms in the first 50 ms, with 2,270 reports for each replica | The fleet's burst is 400 reports instead of 800 | Simulated: 88 ms. That build also had an hour's other changes |
| | | A node lists the first four loops of its groups as writers in advance (`LikelyWriters`) | Simulated: 36 ms, and 11 instead of 36 ms from 100 to 200 ms. A start asks those loops too |
| A replica built the message of all nodes' progress on its event loop, 20 times in a burst and then ten times a second | Read from the code | Its executor builds it | Not measured |
| A coordinator listened without a warm-up if most others were down, although the rest answered every query | Its compilers took 100 to 170 ms/s beside queries. Those that got little traffic then began the synthetic rounds, whose blocking compilations stopped the real event loop | The short warm-up, if any other coordinator listens | See the next table |
| The short warm-up's 120 sweeps stayed below C1's threshold of 200 calls | 550 methods were compiled in a returned coordinator's first 1.5 s | The threshold is 60 during those rounds | 2,100 more methods are compiled before the node listens, for 0.1 to 0.4 CPU seconds |
| One failed step ended a warm-up, and C2 was then closed for good | 1 of 3 coordinators on a busy machine warmed up with 9 queries instead of 1,080, because a compilation outlasted the catalog's timeout of 3 s. It compiled 2,100 methods on its first traffic, against 700 | The rounds continue | None of the next 71 warm-ups was short |
| The code that sheds, refuses and logs queries first ran in the first stall | The compilers took 119 ms of a coordinator in the second of a 250 ms pause of its workers | The warm-up overloads its coordinators | 10 ms |
| The warm-up's thresholds stayed low, so rare code was compiled twice, on all nodes at once | 13 epochs of 805 members took 165 ms on a worker, and 113 ms in its compilers | The thresholds are restored | 48 ms in the compilers |
| The first probes wait for a TLS handshake, and counted as round trips. An idle coordinator has no later samples | First queries were planned with 42 to 180 ms for a task of 1 ms | Messages from before a connection's first reply give no sample | A test on the virtual clock. Not measured by itself |
| A restarted worker's compilers had a fifth of the time | 50 to 120 ms/s for over 35 s on an intake node. On the fleet, such a node's queries take 35 ms/s | They get 15% of the node's other CPU time | 4 to 17 ms/s from 5 s after its return. Its whole CPU time is 1.5 times that of a peer, instead of 2.1 to 2.6 times, because it stays longer in C1's code |
| A node that listens first initialized all classes 15 s after its first traffic, as did all others | Read from the code: 0.8 CPU seconds at full speed | After 10 to 20 s, in a tenth of the time | Not measured |
| The benchmark's first reading of the counters ran cold code on every node | 26 missed screens in the first two measured seconds of the fleet's peak | It reads them once before the load | Not measured |

A copy of `coordinators-killed` with 30 processes kills 5 of 7 coordinators at 3,500 scans/s:

| Build | Screens; sweeps missed after the restart, of 73,515 and 2,539 | Note |
| --- | --- | --- |
| Before | 1,063; 51, over 30 s | The hypervisor took 2.5 of the 11 cores |
| The short warm-up first | 760; 39, all in the second in which the five became ready | 519 waited for a pin |
| With the lower threshold, and [direct pins](pin-relay.md) | 0; 0 | These two were not separated. With a warm load generator, nothing missed at the start of the load either |

Other runs of the later build, with the scheduler's changes of the same day, and without a violation:

| Run | Screens; sweeps missed |
| --- | --- |
| 12 processes at 1,200 scans/s lose a zone, which returns 23 s later | 1 of 60,292, before the return; 0 of 4,950 |
| 18 processes at 1,600 scans/s are upgraded from 0.5.0, with its clients and no random faults. The run ended in the last of four batches | 0 of 99,942; 0 of 6,206 |
| Those 18 processes all restart at once, under their limits and into the load | All for 13 s, and 296 screens at the first rule change, 16 s after the start. None in the next 54 s |

So the burst of an earlier upgrade, whose screens mostly waited for a pin, did not recur, and its cause stays unknown. A batch with a coordinator takes 45 s, nearly all for its full warm-up.
By the compilation log, 3 of C2's 29 s went to the replicas' side of the catalog and the storage, which a coordinator's C2 now leaves out.

## Wrong guesses

- **Full collections.** The fleet's 196 s match its 1,073 starts, each of which ends its warm-up with a collection of 0.2 s. [The scrubber](../bugs/verification-fills-old-generation.md) could cause more on a larger disk.
- **The load generator.** It used twice its usual CPU time at the start, but the sends of two load machines were at most 13 ms late at p99.
- **Cold code and round trips, for the start of the load.** With those changes the fleet still failed 49,000 queries at 160,000 scans/s, and 27 at 40,000.
  The simulator had missed only 27 of 160,713 there, which made me dismiss it. Its latencies in windows of 50 ms would have shown the progress reports an hour earlier.
- **TLS handshakes.** One takes a node's event loop 3 to 9 ms for a new certificate, whose signature Java verifies, and 1 ms for a known one. So the survivors of a zone's return spend little on them, and they were left on the loop.
  A starting coordinator of the fleet spends about 2 s, which its [slow start](coordinator-slow-start.md) has to cover.

## Options that were not built

| Option | Why not |
| --- | --- |
| Delay or batch the reports of new writers | A start would then not ask a coordinator that has the only evidence of a rolled-back disk |
| The full warm-up whenever one coordinator listens | Machines boot at different times after a power failure, so most coordinators would take 30 CPU seconds instead of 10 |
| Listen as draining during the full warm-up, and cancel it if the peers are full | Its blocking compilations stop the real event loop too |
| No C2 in the short warm-up, which saves 1.3 of 10 CPU seconds | Those methods would reach C2 on the first queries instead |
| Pace C2 after a full warm-up too | 41 ms for the epochs above against 48, and a recall's loops would wait for their compilation |

## The first read of the feed

A warm-up now reads the feed, with a filter and over HTTP. The tester's case of a consumer that catches up sets one round of warm-up, and still missed 25 of 386 and 19 of 347 screens on three cores.
A copy with the default warm-up and 12 groups instead of 24 missed 2 of 302, in its first 0.2 s. That copy did not run without the change, so its gain is not known.

## What stands in the way

- A start costs a worker 7 to 10 CPU seconds, and a coordinator's full warm-up 30, of which C2 takes 21. A zone's return is therefore about 3,000 CPU seconds on machines that also serve queries. JDK 25 cannot store compiled code.
- Each intake node still reports its first commit at once, which is the evidence for an idle cluster's last write. At 160,000 scans/s, the simulated fleet's first 50 ms take 81 ms at p50, and a tenth of it 22 ms, so those 400 reports are the likely cause.
  No screen missed in that simulated second, and 12 of 92 sweeps were refused.
- An epoch still costs each of 805 nodes 7 to 13 ms, a third of it for the witness file.
