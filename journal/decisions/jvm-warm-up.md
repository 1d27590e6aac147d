# JVM flags and warm-up

## Problem

A node must answer within 150 ms from its first query, under a CPU limit as low as 0.25 core that also pays for the JIT
compiler and the collector. 805 JVMs must start on 32 cores, and the demo's 12 on 2 cores.

[cold-start.md](cold-start.md) has since changed the warm-up and the compilers of nodes with at most one core, and
[collector-pauses.md](collector-pauses.md) measures the steady state.

All figures come from a 32-core virtual machine that other builds loaded heavily (load average 50 to 100). CPU time and
memory are usable; latency is comparable only within one table, whose variants ran at the same time, once each.

## Compiler and warm-up

13 nodes under cgroup limits (intake 0.25, rule 0.5, coordinator 1), 600 scans/s for 30 s after 2 s of traffic, 20,000
rules, all with the AOT cache. A warm-up round is 8 screens and a sweep through a private in-process cluster on loopback
sockets. About 880 µs of each scan's CPU is stand-in cost.

| Compiler, warm-up rounds | Misses in the first 5 s, of 1,469 | p99 in the first 5 s | p99 in the last 10 s | CPU per scan | Coordinators' CPU | Intake RSS |
| --- | --- | --- | --- | --- | --- | --- |
| Tiered, 0 | 114 | 270 ms | 110 ms | 3,608 µs | 16.8 s | 141 MiB |
| Tiered, 300 | 85 | 275 ms | 57 ms | 3,642 µs | 20.0 s | 165 MiB |
| Tiered, 2,000 | 0 | 49 ms | 83 ms | 3,959 µs | 23.5 s | 238 MiB |
| C1 only, 0 | 14 | 202 ms | 84 ms | 2,448 µs | 8.0 s | 122 MiB |
| **C1 only, 100** | **0** | 99 ms | 72 ms | **2,419 µs** | 8.3 s | 132 MiB |

- C1 by itself: 114 misses become 14, and CPU per scan falls by a third.
- Warm-up by itself, under C1: 14 misses become 0, for 2 CPU seconds at start-up (0.8 s become 2.8 s).
- Wrong guess: that a long warm-up would finish C2's work in advance. After 18,000 synthetic queries the compiler threads
  were still busy for 85 s of elapsed time in the 30 s run, summed over the nodes, and CPU per scan was the highest of all.
  The likely cause is that real traffic takes other branches than synthetic traffic does, which discards compiled code.
- Wrong guess: that a coordinator with one core can afford C2. It used 2.4 times the CPU.

Catalog replicas and crowded development clusters therefore run C1. Nodes with several cores run tiered with 300 rounds, where the
compiler has a core of its own. Smaller nodes first ran C1 with 100 rounds, and now add [C2 for the packet path](roofline.md#changes-each-by-itself).

The warm-up uses TLS if the cluster does, and the AOT cache is trained with it; that gain was not measured by itself. The disk and the logs
start cold. In two runs of 35 nodes with mixed compiler flags and a cold load generator, the last query failed after 1.25 and 2.75 s of traffic.
Two runs at a load average of 85, with a C2 variant that was dropped, had failures for 15 and 30 s.

## Deoptimization at the first rule change

On `engine-overhead` at 160,000 scans/s, no query missed for 37 s, and then 30,672 did in the second of the first rule change. C2 omits
branches that have not run, so we suspected that the change discarded the busiest methods of the coordinators and of the load generator.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes it compile every branch. One run each, on an otherwise idle machine:

| | Default, but for three quarters of the nodes with the variants below | Every node and the generator without traps |
| --- | --- | --- |
| Screens missed around the rule change | 30,672 | 0 |
| Send lag p99.9 | 89 ms | 3.6 ms |
| Deoptimizations in a node's life | Not counted | 6 to 16 |

Nodes with C2 and the load generator now have these flags. Within the first run, intake nodes with and without them used the same CPU to
within 5%, and compiled for 10% less time. Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) took 40% off the
compile time, but two of four intake nodes then worked 15% longer, so it is not used.

Since compiled code now survives real traffic, a coordinator with more than one core adds 200 warm-up rounds of 256 screens. The 19 nodes
are then ready after 14 s instead of 8. A cold start at 180,000 scans/s missed 95,436 queries in its first 6 s and none afterwards; the load
generator is cold then too. The longer warm-up was not measured by itself.

## AOT cache

One cache of 56 MB serves all roles and the commands. It is recorded from the warm-up on first use, and not by the build,
so that a build for a command alone does not pay for it.

| By itself | Without | With |
| --- | --- | --- |
| CPU until ready: intake, rule (C1, 100 rounds) | 3.8 s, 4.4 s | 2.8 s, 2.9 s |
| CPU until ready: coordinator (tiered, 300 rounds) | 12.9 s | 9.0 s |
| `shunt token list`, three runs | 1.75 to 1.77 s | 0.92 to 1.06 s |

A second cache that was trained on that command took 0.74 to 1.11 s, which is not worth a second file.

The cache raised a worker's private memory from 94 to 100 MiB, because the JVM relocates it to a random address, which
copies its pages. `-XX:ArchiveRelocationMode=0` gives 80 MiB. It gives up that randomization, so only clusters on one
machine use it. `MALLOC_ARENA_MAX=2` saved 2 MiB more, and `-XX:TrimNativeHeapInterval` 6 MiB for another thread; neither is used.

## Collector

The serial collector has no concurrent threads to charge to the limit. With a young generation of 16 MiB (64 MiB on
coordinators), most steady-state pauses in the C1 run above took 1 to 3 ms under the limits. Those during the import of
20,000 rules took 15 to 110 ms, as the new index is copied. 

Two kinds of full collection, each of 50 to 160 ms, needed attention:

- Growth of the code cache triggered one ("CodeCache GC Threshold"). The thresholds for code and for classes are now
  above what a node reaches.
- On JDK 25 the old generation grows to `-Xmx` before it is collected, so resident memory would creep to gigabytes.
  `HeapLimiter` collects it at its initial size plus twice the live data. With five imports of 60,000 rules and a small
  initial heap, a catalog replica fell from 127 to 41 MiB in 69 ms.

### Other collectors

`HeapLimiter` has paused a coordinator for 939 ms. A one-core coordinator got 20,000 scans/s and a sweep of 120,000 listed rows every 2 s.
One run each, at a load average of about 60, with the first 26 s of traffic counted:

| Collector | Median and longest pause, ms | Collector's CPU, ms/s | Heap in use at the end, MiB | Failed queries, of 12,900 |
| --- | --- | --- | --- | --- |
| **Serial** | 25, 426 | 153 | 734 | 720 |
| G1 with a pause goal of 20 ms | 15, 107 | 311 | 1,444 | 1,033 |
| G1 with a young generation of 64 MiB and `GCTimeRatio=0` | 68, 140 | 223 | 1,190 | 1,147 |

G1 has no full pause, but it grew the heap to `-Xmx`, took more CPU and missed more, so the serial collector stays, with its pause.
At `rack-stampede`'s rates G1 took about the same CPU and 15 to 37 MiB more on workers and coordinators. Generational Shenandoah took 42 ms/s of a
coordinator, against 1 or 2. ZGC cannot load the AOT cache, and was not run. The 426 ms had 330 MiB of live data, so fewer objects for each
listed row are the next thing to try.

## Bulk rounds, removed

Coordinators with several cores briefly ran 200 more rounds of 256 screens. That made each start and restart take about 16 s instead of 3 to 5, and exhausted a heap of 96 MiB.
In one pair of runs at 180,000 scans/s, 423,000 queries failed by the fifth measured second with them and 312,000 without, and the nodes used 6.8 and 6.5 cores.

## Figures of the first release

| Role | Heap limit | Resident memory with 20,000 rules at 600 scans/s |
| --- | --- | --- |
| `intake` | 124 MiB, plus 4 MiB for each hour of retention | 132 MiB |
| `rule`, `mixed` | 2 GiB | 139 MiB |
| `coordinator` | 4 GiB | 174 MiB |
| `catalog` | 4 GiB | 168 MiB |

The limits are sized for the largest inputs. A node collects its old generation when garbage there passes the initial
heap size plus twice the live data, so its resident memory follows the live data.

Before it listens, a node runs synthetic queries through a private cluster inside its own process. A node with at most
one core uses only the JVM's quick compiler, which leaves more of that core to the queries. Set `cores` to a container's
CPU limit if that is a fraction of a core. A coordinator with a whole core is the exception, because wide sweeps need
the optimizing compiler. It competes with the first queries, so a whole fleet that starts cold into its full load
misses some for 20 s.

The first start after a build or an unpack records an AOT cache beside the jar, which takes about 20 CPU seconds. It
shortens every later start of a node and of a command. If the service's user cannot write there, nodes run without it; to
record it, run `shunt cluster up` and `cluster down` once as the owner of `/opt/shunt`.

| Measured on a shared virtual machine with 32 AMD EPYC cores | Without the cache | With it |
| --- | --- | --- |
| `shunt token list` | 1.7 s | 1.0 s |
| CPU time until a worker with at most one core is warm and ready | 3.8 to 4.4 s | 2.6 s |
| `shunt cluster up`, 4 nodes | 7.7 s | 4.2 s |

On the same machine, with a load average above 100, `shunt cluster up --workload workloads/larkspur.json` had 805 nodes
ready in 99 s and 2,500 CPU seconds. Idle, they used 65 GiB of private memory and 0.9 cores; `cluster down` took 7 s.
`shunt demo` takes 88 s on 2 cores, the recording of the cache included.
