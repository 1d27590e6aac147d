# Cold start

## Problem

`larkspur` on real machines failed about 82,000 queries in its first 30 to 40 s of load. The target is no miss from 3 s after readiness.
[jvm-warm-up.md](jvm-warm-up.md) has the earlier flags and warm-up.

A quarter of the fleet (205 nodes and 100 clients on 20 eight-core machines, with TLS and `cgroup` limits) failed for only 5 s, but showed the cause.
Cells are ms/s of one thread in the first 5 s, on two of the machines:

| Node | Quota | C2 | C1 | Event loop, and after 40 s |
| --- | --- | --- | --- | --- |
| Intake | 500 | 90 to 114 | 31 | 67 to 72; 26 to 37 |
| Rule worker | 500 | 65 to 76 | 13 | |
| Coordinator | 1,000 | 176 to 218 | 80 | 304 to 320; 98 to 153 |

The compilers draw on the same quota as the queries, which meanwhile run in code that counts its calls. After 40 s, C2 was still **43% of a rule
worker's engine samples**, so it also inflated every figure of the "steady" state. The load generator was cold too: 3 cores instead of 1, and a send lag of 170 ms.

Wrong guesses: connections are opened before readiness, so there is no storm of handshakes. The warm-up was long enough, but C2 ran in the
background and fell behind it, and a coordinator's thresholds were the defaults, which 300 sweeps never reach.

## Decision

On a node with at most one core, **C2 runs before readiness or not at all** (`CompilerDirectives`). A node that starts into traffic has since come to [pace C2](fleet-restart.md#pacing-c2) instead.

1. The warm-up waits for each C2 compilation, under low thresholds, and only for the code of the node's role.
2. It runs what the real node will: two shards, groups of four, a real disk, the decision log, and the fault hooks if they are enabled. Replans
   and a rule change come first, so that their classes are initialized before their callers are compiled.
3. Afterwards C2 may only replace its own methods, and compile the loops over the rows of a recall or a large result.
4. A load host runs its generator against a private cluster for 15 s (`LoadWarmUp`).

| Run, one each | Failed queries | In each of the first five seconds | Engine CPU for each scan | Rule workers' engine share |
| --- | --- | --- | --- | --- |
| A quarter, 40 s, b6e2596 | 4,286 | 3,000, 907, 204, 92, 83 | 1,965 µs | 17% |
| The same again | 3,706 | 2,799, 512, 118, 167, 110 | 1,974 µs | 17% |
| **A quarter, with the change** | 374 | 370, 4, 0, 0, 0 | 1,255 µs | 10% |
| **All 805 nodes and 400 clients, 30 s, d5795cc** | 923 of 603,541 | None from 5 s on | 1,192 µs | 10% |

The quarters ran on the same machines and had no violation. The new build also had that day's unrelated fixes, and the full fleet a revised scheduler and client.
The full fleet's histories were not collected, so **its answers were not checked**, and its failures are known only in steps of 5 s. Its coordinators
gave up 5,388, 1,093 and 84 sweep requests in the first three seconds, and 3 to 70 in each later one, under the workload's random faults. Load began 31 s after the
nodes were ready. The hypervisor took about 10 cores of each quarter, and 50 of the full fleet.

## The first second

The histories of three runs of the full fleet (72a8a0c), whose load began long after readiness, have two kinds of failure:

| Run | In the first second of load | Bursts on one load host | Others in the first 22 s |
| --- | --- | --- | --- |
| 60,000 scans/s | 107 | | 5 |
| The same, another seed | 52 | 1,570, from 5 to 10 s | 2 |
| `larkspur-surge` | 1,303 | 676, from 15 to 19 s | 0 |

The bursts are not a cold start. They follow seconds without a failure and hit most clients of one host, whose sends were up to 76 ms late, while the other three hosts failed
one query. That suggests the hypervisor, which other load hosts have lost up to 3 cores to; progress lines now show steal.

The simulator has no compiler. With [costs like the real ones](surge.md#options) it misses nothing in a cold start at 60,000 scans/s. Logs of the compilers in small local runs, one for each step, showed what the first queries pay for:

| Cause | Change | Result |
| --- | --- | --- |
| The bench sent the nodes their fault settings as the load began | It sends them before | 10 to 17 ms of CPU, and two thirds of the methods that C1 compiled, left the first second |
| A client's first results take the path of a new version, which the load generator had never run | Its warm-up changes rules | No deoptimization, instead of three methods on the path of every reply |
| Type speculation, and the first HS code that is not ASCII | `-XX:-UseTypeSpeculation`, and such codes in the warm-up | A rule worker's compilers take 19 ms instead of 42, and an intake node's 12 instead of 47. A coordinator's still take 80 to 100 |

With the first change only, a tenth of the fleet on real machines failed 1 query in the warm-up at 6,000 scans/s, and 245 in the first 3 s of `larkspur-surge`, while its load host lost 2.4 cores to steal.

Sweeps are scored on the join workers until those report a rising utilization, which takes 300 ms. Neither a memory of 100 ms for it, nor pricing by the median speed, changed a simulated cold start.
The prefix `HS ` in the warm-up did not reach the matcher's slow path either.

## Connections of the clients

At 160,000 scans/s, a fleet failed queries for its first 5 to 15 s, and one client reported two timeouts 0.5 s late in the first 0.2 s. In a small run at the same rate for each node, the nodes
were warm: their compilers took 5 to 26 ms/s in the first 6 s. Only the first second missed screens, all inside the cold load generator.

What a small run lacks is lazy connections. With over 16 coordinators, a client opened its four TLS connections at its first screen, and meanwhile sent screens to another group's coordinator. A load host does that for
50 clients on two or three threads. `ShuntClient.connectStations` now opens them earlier, and the benchmark calls it. This cause was read from the code.
The next run of the fleet failed about 4,000 queries for each load host instead of 28,000, and none after 10 s. It had other machines and other changes, so that gain is not this one's alone.

With TLS and a warm load generator, no node loaded more than a few classes when the load began, and C2 discarded nothing. The load generator lost two methods at the first error, so it now initializes the clients' classes.
The first second still missed up to 30% of its screens, but the event loops spent it in the run queue of four cores that they shared with the generator, so it says nothing about a fleet.

A full warm-up now profiles every method at once. Before, over 3,000 methods got tier 2 while C2 was busy, and a short warm-up could not move them on. That was not measured by itself.

## Each step by itself

26 nodes on one machine at a load average of 29 to 42. Variants of one run are different nodes of that run. The load generator was cold, with a send lag of 63 to 97 ms.

| Variant | CPU until ready: worker, coordinator | C2 on an intake node in the first 5 s | Event loop of an intake node, and of a coordinator, at 30 s | Failed |
| --- | --- | --- | --- | --- |
| b6e2596, in a run that lost 21 s to the hypervisor | 8.3 s, 10.2 s | 101 ms/s | 51, 278 ms/s | 421 |
| C2 in the background, and closed at readiness | 13 s, 17 s | 0.5 | 47, 236 | 110, with the next row |
| The warm-up waits for C2 | 18 s, 25 s | 0 | 39, 181 | |
| 120 rounds instead of 200, replans first, and C2 may replace its methods | 15 s, 21 s | 6 in the first 10 s | 39, 193 | 1, with the next row |
| **A worker's C2 leaves out most of the JDK and of protobuf** | 11 to 12 s, 21 s | 6 | 39, 163 | |

The two coordinators of a run have different work, so their figures say little. The load generator's warm-up was not measured by itself; with the nodes' change, its CPU in the first 5 s
fell from 3.0 to 1.3 cores, and its send lag from 170 to 19 ms.

What failed:

- **Closing C2 altogether.** `PerMethodTrapLimit=0` does not remove the traps for uninitialized classes and unlinked call sites. The end of the warm-up and the first
  errors discarded 20 to 40 methods, among them the socket's read loop, which would have stayed with C1.
- **Leaving out `sun.security.provider`.** Only C2 uses the SHA instructions, and the scan keys took 9% of a coordinator at 15,000 scans/s. Even so, its event loop then took 360 ms/s
  against 358 with C2 open. In a noisier run at 20,000 scans/s it was 8 to 28% slower.
- **Uncommon traps, now that C2 may recompile.** They save 4% of an intake node's event loop, and cost 0.5 s of C2 in the first 15 s.
- **More inlining.** It cost 0.5 s of recompilation at the start, and no gain was distinguishable from the nodes' uneven load.

## Costs

- A start takes 11 to 15 CPU seconds on a worker instead of 8, and 21 to 26 on a coordinator instead of 11. By arithmetic, each of the 20 batches of a
  [rolling restart](rolling-restart.md) then takes about 40 s under `larkspur`'s quotas, and the fleet 13 minutes. That was not run.
- Resident memory grows by about 35 MiB, to 235 MiB on a worker.
- A machine with over four nodes for each processor, and a development cluster with less than a core for each node, use C1 alone. On two cores, `cluster up` took 21 and 22 s, against 21 and 24 s before.
