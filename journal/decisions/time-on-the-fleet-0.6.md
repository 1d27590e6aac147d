# Where the time goes on the fleet: 0.6.0

The machines, workloads and limits are those of [the table for 0.5.0](time-on-the-fleet-0.5.md), with R = 2 ms. One run each, and no violation in any. Times are in ms.

## Questions

1. The changes were chosen in the simulator, which has no hypervisor. Do they gain on the fleet, and what is left? Commit daf0ab62 answered that while they could still be corrected.
2. Machines differ more than commits. So how do 1657b10e and 7d375069 compare on the same machines, with new seeds?
3. Nothing smaller shows the return of a zone of 268 nodes, or pins that 150 real coordinators relay. What do those miss?

Later commits change the end of long races, the throttle on uncontended machines and the blame of rows. None has run on the fleet.

## 0.5.0 beside 0.6.0

Each pair ran within 15 minutes on one draw of machines, which was worse than the first. A load machine that lagged is counted apart; which ones did differs between runs.

| Load | Commit | Stolen, the median machine | Screens missed, on schedule | On lagging load machines | Sweeps missed | Screens' p50, p99 | Sweeps' p50, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000, seed 611 | 7d375069 | 11% | 94 of 2,542,138 | 27 of 457,640 | 35 of 14,866 | 36, 90 | 119, 306 |
| | 1657b10e | 19% | 15 of 2,504,774 | **183** of 495,004 | 0 | 21, 86 | 73, 171 |
| 160,000, seed 613 | 7d375069 | 9.5% | 5.3% | 7.6% | 78%, a third refused | 94, 260 | |
| | 1657b10e | 13% | 0.045% | 7.4% | **91%,** 96% refused | 48, 258 | |
| 240,000 | 7d375069 | 7.5% | 16% | 23% | 100% | 136, 285 | |
| | 1657b10e | 11% | 6.3% | 19% | 99.9% | 112, 279 | |
| 160,000 again, with the slow rack | 7d375069 | 7.7% | 12% | 16% | 99%, 66% refused | 109, 277 | |
| | 1657b10e | 9.6% | 0.031% | 1.2% | 73%, 99% refused | 47, 153 | |

- Over the run of seed 613, the stand-ins burned 1.66 and 1.20 times the distinct rows' cost.
- **Pooled, 0.6.0 missed more screens at 40,000:** 198 against 121. All but 15 were of two load machines that lost about half of their cores. In the 20 s at 40,000 of seed 613, it also missed 70 screens against 1, all on lagging machines, and refused 20 sweeps, where 0.5.0 missed 1.
- **The engine's CPU time at 40,000 doubled,** from 37 to 78 cores, with 265,000 packets a second instead of 119,000. The stolen time was higher in both runs of 0.6.0. More wake-ups may cause that, which one pair cannot tell from chance.
- The first 5 s of load failed 1,293 and 311 queries at 40,000, and 146,395 and 103,204 at 160,000.

daf0ab62 ran on a better draw, with 10% stolen, and the first table's seeds. At 40,000 it missed no sweep of 15,051, and no screen of 2,064,241 on the load machines that kept their schedule, but 78 on the others.
Screens took 15 and 62 ms at p50 and p99, and sweeps 55 and 127. It missed 0.0029% of the screens and 1.1% of the sweeps at 160,000, and 0.14% and 68% at 240,000.

## The table, for 1657b10e

| | The brief's load | Beyond the peak |
| --- | --- | --- |
| **Screens:** p50, p99; the limit | 21, 86; 5.6 | 112, 279; 5.6 |
| Rows dispatched: p50, p90, p99, last | 0.2, 2.3, 7.3, 35 | 2.9, 9.9, 26, 188 |
| Joined | 7.7, 17, 39, 106 | 80, 134, 197, 279 |
| Pinned | 10, 20, 38, 83 | 26, 49, 92, 172 |
| Stored and answered | 14, 27, 47, 113 | 80, 135, 197, 280 |
| The fastest 90% awaited | Join 6.9, transit 6.7, pin 3.5, write 2.4, CPU 1.2, dispatch 0.7 | Join 43, score 31, transit 20, dispatch 4.2 |
| The slowest 1% awaited | **Transit and earlier attempts 65,** join 21, write 7.5, the load generator 5.6, pin 4.4 | Transit 91, join 85, score 57, the load generator 17 |
| **Sweeps:** p50, p99; the limit | 73, 171; 12 | 98% refused |
| Reads of the median sweep: half, 90%, last | 5.3, 14, 42 | |
| Its parts | 18, 35, **60** | |
| The fastest 90% awaited | Read 29, transit 14, pin 13, part 13, join 3.7 | |
| The slowest 1% awaited | Read 81, transit 66, join 18, pin 17, part 14 | |
| Why the last part was last | A raced copy 47%, against 3% of all parts; stolen time 45%, against 35% | |
| Why the last read was last | A late start 75%, which a raced copy's reads have; a fault 1% | |
| **Machines,** p50, p90, worst: computing | 20, 25, 27% | 53, 63, 67% |
| Sending: kernel; interrupts | 13, 16, 18%; 3.2, 3.5, 3.8% | 13, 15, 16%; 2.4, 2.8, 3.1% |
| On disk | 2.2, 3.3, 11% | 0.9, 1.8, 9.7% |
| Stolen | 19, 39, 61% | 11, 40, 61% |
| Idle, the median machine | 42% | 18% |
| Some thread waits for a core | 17, 22, 30% | 46, 58, 65% |
| CPU ms/s of a coordinator, an intake node, a rule worker | 384, 104, 132 | 519, 191, 403 |
| Their threads' ms/s in the run queue | 72, 73, 52 | 405, 366, 390 |

## The loss of a zone

`larkspur-zones`, seed 615, on the second draw with 10% stolen, missed 1.5% of the screens and 38% of the sweeps. 87% of those sweeps were refused, and 53% of those screens waited for a pin.

| Span, s | Event | Failed queries |
| --- | --- | --- |
| 0 to 15 | None | 34 |
| 15 to 20 | The zone falls silent | 28,356 |
| 35 to 50 | The groups are repaired | 35,128 |
| 90 to 135 | The zone returns | 11,936 |
| 135 to 140 | Not identified | 13,348 |

7d375069 failed 1,153,561 queries of that workload, and 1657b10e 94,984.

## Other runs

The reports of the runs in this section were not kept, so only these totals remain. Each is one run or one pair, unless stated.

| Workload | 7d375069 | 1657b10e |
| --- | --- | --- |
| The brief's load on the fleet, with 150 coordinators of half a core | Not run | 0.048% of the screens and 0.13% of the sweeps missed |
| `coordinators-killed`, three pairs on one machine: screens and sweeps missed at the kill | 1,501 to 3,146; 30 to 83 | 1,080 to 1,747; **160 to 169** |
| The same, at the return | Over 3,000 | None |
| `rack-stampede`: screens missed | 2 | **51** |
| `stalling-machines`: screens and sweeps missed | 4,793; 151 | **6,331; 808** |
| `screens-only`: p99 | 27 ms | **66 ms** |

25306b88 repeated the last three on an idle machine of 32 cores, with `cgroup` limits, alternating with 7d375069. Its third run was cut off.

| Workload | Seed | 7d375069 | 25306b88 |
| --- | --- | --- | --- |
| `rack-stampede --reuse off`: screens and sweeps missed | 931 | 0; 33 | **21; 60** |
| | 932 | 4; 0 | **8; 1** |
| | 933 | 2,910; 234, with 144 s stolen | |
| `stalling-machines`: the same | 931 | 5,585; 182 | 2,849; **255** |
| | 932 | 3,431; 125 | 21,052; 3,109, with 117 s stolen |
| | 933 | 35,499; 1,341, with 144 s stolen | |
| `screens-only`: screens missed, p99 | 931 | 0, 38 ms | 0, **53 ms** |
| | 932 | 0, 44 ms | **94, 116 ms** |
| | 933 | 0, 32 ms | |

So `rack-stampede` and `screens-only` were worse in all three pairs. `stalling-machines` follows the stolen time more than the commit.
[Two causes](../bugs/slower-near-cpu-limits.md) have since been removed, and [the release's figures](release-0.6-figures.md) repeat the first two.

## What stands in the way

Each change's gain by itself is in its own entry, mostly simulated: [batches](spare-time-batching.md), [pins](direct-pins.md), [reads](sweep-latency.md), [parts](late-parts.md), [hedges](hedge-admission.md), [overload](screens-first.md), [bursts](return-bursts.md), [slow start](coordinator-slow-start.md), [time slices](time-slices.md) and [messages](message-cost.md).

| Target | Obstacle | Measurement | Untried |
| --- | --- | --- | --- |
| No miss at the brief's load | A caller's own machine stalls | 183 of 198 misses | Nothing on the servers helps |
| Sweeps at 35 and 120 ms | One of 50 homes is nearly always on a stalling machine, and its substitute has none of its verdicts | Half of the parts end at 18 ms, and the last at 60. Earlier races and warm substitutes gain 1 and at most 9 ms in the simulator | Moving groups off homes that keep stalling |
| Screens at 16 and 50 ms | A stalled home or caller, until the hedge | The slowest 1% spend 65 of 107 ms outside the coordinator that answers, whose own p99 is 47 | An earlier hedge on an idle fleet |
| Screens first | At 240,000 the second draw could not carry the screens alone: all sweeps were refused, and 6.3% still missed. On the better draw, three quarters of the misses fell in the second of the step | Threads wait for a core as long as they run | Refusing screens that will time out; a throttle that reacts to the arrival rate |
| Sweeps at a peak that is barely too high | Refusals go further than the screens may need | 73 to 91% refused at 160,000, with a screen p50 of 44 ms | A higher limit for the delay |
| No miss with 150 coordinators of half a core | Not found. The run's report was not kept | 0.048% of the screens and 0.13% of the sweeps | A repeat with traces |
| 50 screens and 2 sweeps at the kill of coordinators | [In the simulator,](hedge-admission.md#what-stands-in-the-way) a substitute that takes a whole group becomes full, and passes both groups on. The real runs were not traced | 1,080 to 1,747 screens and 160 to 169 sweeps. The return misses none | Dividing a dead home's stations among several substitutes |
| The loss and return of a zone | Pins and refusals while the zone falls silent and its groups are repaired. Its return costs [about 3,000 CPU seconds](return-bursts.md#what-stands-in-the-way) on machines that serve queries | The spans [above](#the-loss-of-a-zone), of which the last has no known cause | A profile of each span |
| An upgrade at the standard rates | Not measured for this release | 0.5.0 missed 0.13% and 0.28% | A run of `upgrade` |
| The start of load | Not found at 160,000. The [progress reports](return-bursts.md) were one cause, but not the only one | 103,204 failures in 5 s | A profile of those seconds |
| 450 µs for each scan | The number of exchanges, which short batches raise on purpose | 1,940 µs at 40,000 scans/s | Writing with every second pin round, at about 3 ms |
