# Client: failover and the order of versions

## Problem

A coordinator that is paused 1% of the time costs about 1% of screens with a deadline of 150 ms. The target is 0.001%,
with under 2% duplicated work. The client must also never deliver a lower rule version after a higher one, without
causing misses when rules change every 2 s and sweeps take 100 ms.

## Method

The client ran on a virtual clock against the scripted coordinators of its tests: 10 coordinators in 5 racks, 2,000
screens/s with a deadline of 150 ms, replies after 5 to 20 ms, 1 ms of CPU for each message, and 3 seeds of 200 s, which
is 1.2 million screens in each cell. Each coordinator has an episode every 35 s on average. A variant is the source with
one constant or condition changed.

| Scenario | Episode |
| --- | --- |
| pause | Stopped for 100 to 600 ms |
| delay | Everything that it sends is 50 to 300 ms late, for 0.3 to 1.8 s |
| slow CPU | 10 ms for each message, which saturates it, for 0.8 to 4.8 s |
| late | Replies take 10 times as long but pongs are prompt, for 0.8 to 4.8 s |

## What each mechanism gains

Cells give misses, then duplicated requests.

| Variant | pause | delay | slow CPU | late |
| --- | --- | --- | --- | --- |
| No pings, hedges or slow start | 13,080; 0% | 23,663; 0% | 268,978; 0% | 30,965; 0% |
| **All** | **0; 0.11%** | **0; 0.11%** | **0; 0.38%** | **3; 0.50%** |
| No pings | 0; 0.28% | 2; 0.41% | 4; 0.50% | 4; 0.51% |
| Pings exclude, but move no request | 0; 0.12% | 0; 0.11% | 0; 0.19% | 3; 0.50% |
| No hedges | 0; 0.11% | 0; 0.11% | 3; 0.36% | 2,574; 0% |
| No slow start | 0; 0.11% | 0; 0.11% | 0; 1.07% | 1,198; 6.19% |
| No ping of a link that is never silent | 0; 0.11% | 0; 0.11% | 0; 0.38% | 2; 0.52% |

- Pings and hedges each cover a pause alone here, because the second attempt always takes 20 ms at most. A move after
  28 ms leaves time for three more attempts and a slow worker; a hedge at 75 ms leaves time for one. Both stay.
- The periodic ping gains no misses. It stays because nothing else reveals that a busy coordinator is draining.
- A bound on each coordinator's requests in flight (twice the mean) changed nothing (81 against 87 misses in `late`, and
  none elsewhere), and was removed.
- The first version took every hedge from the 1% budget, and missed 87 in `late`: one slow coordinator drained it. A
  hedge may now use the 10% budget if its target has not been late itself. In an overload all are late, so retries stay
  at 1% plus the reserve, which a test checks.
- Silence is counted in health checks of at most 6 ms each, not by the clock, so a pause of the client adds 6 ms.

## Order of versions

The `pause` scenario, plus a new version every 2 s and 30 sweeps/s that take 60 to 130 ms, with a deadline of 300 ms.

| Option | Misses | Reruns | Duplicated | Screen p99 |
| --- | --- | --- | --- | --- |
| Deliver at once; rerun a query when its result turns out older | 0 | 3,577 | 0.44% | 24 ms |
| Deliver at once; rerun every running query then | 1 | 9,614 | 0.92% | 24 ms |
| **Hold the newer result for up to 100 ms; rerun what is left** | 0 | 132 | 0.13% | 70 ms |

I expected the first option to miss, and it did not: two sweeps of at most 130 ms always fit in this deadline. It has no
margin for a sweep that takes over half of its deadline, and it repeats the most expensive queries at every change.
Holding costs latency instead, on about 5% of screens at this change rate and 0.2% at one change in 45 s. The miss rate
is the goal, so the client holds. With only sweeps that are short against their deadline, the first option is better.

## On the real engine

Six coordinators with 4,000 scans/s and a rule change every 2 s. Each coordinator was paused 2% of the time; one at a
time was also delayed, slowed 10 times, partitioned (from everything, from the catalog, from the join workers) or killed.

| Run | Screens | Sweeps | Misses | Screen p99 | Work ratio |
| --- | --- | --- | --- | --- | --- |
| Simulator, 3 seeds | 420,524 | 2,090 | 0 | 30 ms | 1.001 |
| 17 processes, 1 seed | 140,327 | 728 | 0 | 39 ms | 1.001 |

Neither had a violation. The real run shared 32 cores with a load average of 70 to 100, and its send lag had a p99.9 of
62 ms, so its latencies are upper bounds. 2,027 queries failed in the first 5 s of its warm-up; the cause was not traced.

## CPU and start-up

- At 20,000 screens/s against one echo server, the client's own threads use 9 to 12 µs for each screen in plaintext.
  Starting the next batch from a timer under load, so that no caller wakes the loop, took it from 14 µs; the two were not
  timed alternately.
- The first batch loop ran until its queue was empty, so a caller that was faster than a cold event loop kept it from
  flushing or reading. Batches are now bounded at 256. A step from 500 to 20,000 screens/s before the JIT had compiled
  that path still missed up to 14% of the next 10 s on the loaded machine, and none afterwards.
- The first screen took 135 to 142 ms in class initialization. Preloading on another thread during the connection brought
  that to 16 to 34 ms.

## Restarts of a split sweep's parts

While one part had pinned a version that the others did not get, they repeated back to back: 250 times in 300 ms on the virtual clock,
with answers after 1 ms. Restarts for one version are now 5, 10, 20 ms and so on apart, which gives 7 requests. The first is still immediate.

## A slowed coordinator kept its traffic

A coordinator at a tenth of a core answers probes promptly while it is idle. Its slow start was therefore back at 250 ms each time that it stalled again. With a slow rack on real processes, two clients
excluded coordinators 10.7 times a second and failed over 38 calls a second. Counting recent exclusions as a reason to divert made that 3.5 and 16, in one run each.
**Wrong guess: that these calls were the `belt` p99.** It stayed at 144 ms.

## Refused reruns

At a rule change in congestion, a simulated run refused all five reruns of its sweeps, for the queue of the attempts that they were to replace. The client now cancels the older attempt and repeats the rerun 30 ms later.
A scripted test covers it; its gain on a workload was not measured.

## Avoiding many coordinators at once

`overload` lost 213 to 526 screens in the first second of its burst. A trace of each coordinator at 50 ms showed the sequence. About 400 ms into the burst, the host was 85 to 90% busy, and
several coordinators stalled for 30 to 100 ms. Clients excluded them, and then kept them in slow start. One coordinator got 419 requests in 50 ms while another got 9, stalled in
turn, and the failover budget ran out. Slow start outranked the load in the routing, and so the avoidance itself spread the fault.

- **Wrong guess: class loading or a collection.** Coordinators loaded at most six classes in that second, and paused for at most 5 ms.
- The stalls are waits for a processor. In the worst 100 ms of a later run, the eight coordinators' event loops ran for 416 ms and waited in a run queue for 526 ms, and the five catalog replicas
  ran for 29 ms and waited for 325 ms. Before the burst they waited about 100 and 30 ms. About seven processors were idle meanwhile. The coordinators' compilers took 0.8 cores then, and the load
  generator's collector 3.6 just before. Of three bursts in one run, only the first missed.

The simulator reproduces the cascade with coordinator pauses added to 8 s of the burst: "short" are 30 to 80 ms for 8% of the time, and "long" 100 to 600 ms for 5%. Workers' packets were charged to their
CPU limits. A cell is missed screens, of about 72,000 for each seed.

| Variant | short, 4 seeds | short, 6 seeds | long, 6 seeds |
| --- | --- | --- | --- |
| Before | 9,805 | 15,670 | 1,042 |
| Slow start fades out with the projected load of the other coordinators | 5,497 | | |
| Exclusions count only beyond twice the median | 7,818 | | |
| **Both** | **1,811** | **2,724** | **66** |
| No slow start at all, with relative exclusions; it is [needed](#what-each-mechanism-gains) for a late coordinator | 1,492 | | |
| Both, and a failover budget of 25% instead of 10% | | 4,168 | 66 |
| Both, and a pong timeout that triples with that load | 1,021 | 1,924 | 407 |

Twelve other fault shapes at the base rate (slow, delayed, flapping and partitioned racks, slow disks, slow coordinators; two seeds each) missed 10 queries before and 4 after.
A cancelled request no longer has its timeout described, which saves a coordinator work just when clients leave it. That was not measured by itself.

## The first release's CPU cost

The client's own threads use 9 to 12 µs of CPU for each screen at 20,000 screens/s, in plaintext against one coordinator
(AMD EPYC virtual machine). A new JVM needs about 0.8 s to connect, and can miss deadlines at such a rate until the JIT has
compiled the client, so raise its load over some seconds.
