# The peak load on real machines

## Questions

One machine of 32 cores runs `peak-cell`, a tenth of the fleet, and leaves three questions that only the whole fleet can answer.

1. The cell misses queries in the seconds after a large rule change or a scorer activation, when its 85 processes nearly fill the host. Half of the cell missed none.
   Is the host the limit, or does the fleet miss them too?
2. In the cell a sweep has 5 homes and each home 2 groups, as in the fleet, but the fleet's sweep has up to 50 parts and waits for the slowest. What does that cost at 160,000 scans/s, and at 66,000 without reuse?
3. What does a scan cost where every message crosses a network and TLS?

805 nodes with their CPU limits need 56 machines of eight cores, and the load needs 8 of six.

## First runs

Commit 290e9aa3 on AMD EPYC virtual machines of several generations, with TLS, `cgroup` limits and their real round trip of 2 to 3 ms. One run each, with `larkspur-peak`'s faults moved to `peak-cell`'s times.
The run at 160,000 lasted 110 s, with a scorer activation at 104 s. The others lasted 66 s, and ended before the crashes. None had a violation.

| Scans/s | Reuse | Seed | Screens missed | Sweeps missed | `belt` p50, p99, ms | Engine µs for each scan | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 160,000 | On, 77% hit | 301 | 7,532 of 8,315,680 | 186 of 10,886 | 28, 86 | 390 | 6.6 |
| 66,000 | Off | 302 | 475 of 1,978,853 | 556 of 6,614 | 52, 109 | 785 | 4.1 |
| 40,000 | On, 78% hit | 303 | 5 of 1,198,453 | 43 of 6,620 | 28, 54 | 790 | 2.5 |

**The guess that the host was the cell's limit was wrong.** These machines were about 55% busy, and the same seconds missed queries. At 160,000, a quiet second missed nothing, with a p99 of 45 ms.

| Event | Screens | Sweeps |
| --- | --- | --- |
| The scorer activation | 4,245 | 86 |
| The activation of 10,000 rules, during the slow rack | 1,166 | 58 |
| The rest of the slow rack, whose [three coordinators](slow-coordinators.md) kept getting queries | 1,567 | 38 |
| A dead and a paused catalog replica, and then a paused coordinator | 531 | 0 |
| A change of 20 rules that reran sweeps; a pause soon after the substitute's | 23 | 4 |

Without reuse, the join workers used only 80% of their limits and the intake nodes 34%, yet 8% of the sweeps missed, mostly by refusal. A sweep waits for the worst of 50 shards.

## Second runs

The causes above have been worked on in the cell and the simulator, neither of which had shown all of them. What remains on the fleet? And does it keep its rates when a zone of 268 nodes vanishes, with 100 groups shrinking at once?

Commit 13d6b358, on another draw of machines, from which the hypervisor took 20 to 24 cores. Two attempts before these were cancelled: a first start waits for every node, and one machine needed over 140 s. It was replaced.
Both runs are void, because their load generators lagged by 24 and 43 ms at p99.9.

| Workload | Seed | Screens missed | Sweeps missed | `belt` p50, p99, ms | Violations |
| --- | --- | --- | --- | --- | --- |
| The 110 s at 160,000 scans/s | 311 | 30,346 of 8,320,398 | 463 of 11,075 | 40, 145 | Two of P6: one client reported two timeouts 0.48 s late, in the first 0.2 s of the warm-up |
| `larkspur-zones` | 313 | 446,069 of 5,995,370 | 4,693 of 15,030 | 51, 267 | None |

**At the peak load,** the slow rack's coordinators and the change of 10,000 rules now cost a few hundred screens each, and the activation 1,712. But the first change of 20 rules, half a second before the slow rack, cost 25,751 screens in four seconds.
Later changes cost almost none, so cold code was suspected, and the warm-up now updates cached verdicts.

**The loss of a zone** itself cost 85 screens and 22 sweeps. The repair cost the rest, and 81% of the missed screens waited for a pin, in the seconds with new epochs.

| Span, s | Event | Screens missed |
| --- | --- | --- |
| 18 to 22 | 67 groups shrink | 16,158 |
| 33 to 46 | All of them grow again at once, which fills the intake nodes | 91,926 |
| 47 to 89 | Two zones. The leader searched all nodes for a better zone for every member, each second, used 85% of its core, and twice stepped down as slow. That search now takes 5 ms instead of 100 | 166 |
| 90 to 149 | The zone returns. Its processes warm up without a limit, on machines that they share with serving nodes | 337,726 |

`zone-loss`, a tenth of the size, had missed nothing in the same hour.

## Third runs

The second runs were slower even in quiet seconds. Were the machines the cause, or the code? Only both commits on the same machines can tell.

**That is still open.** On the next draw, two machines had not warmed up their nodes 180 s after the launch, and 20 lost over 0.6 core each to the hypervisor before any load. A comparison would have been void again, so none ran.
Whether the larger AOT cache has lengthened the start on such machines is not known either.

## Fourth runs

The question of the third runs stands, and the changes for sweeps near capacity have only been simulated. Does the first rule change still collapse the fleet on machines that are not slow?
What do sweeps with 50 parts miss without reuse now? A short CPU test picks out slow machines first, and they are replaced.

The test did not help: the hypervisor takes its share from other machines in each run. One launch was cancelled, and all four runs are void, with 17 to 33 stolen cores. None gave a wrong answer.

| Commit | Run | Screens missed | Sweeps missed | `belt` p50, ms | Note |
| --- | --- | --- | --- | --- | --- |
| 15fff96a | 160,000 scans/s, 110 s, seed 321 | 6.2% | 36% | 65 | One load machine lost half its CPU time, and was replaced afterwards |
| 15fff96a | 66,000 without reuse, 66 s, seed 322 | 0.53% | 25% | 66 | |
| 290e9aa3 | 160,000, 66 s, seed 321 | 1.8% | 17% | 49 | |
| 15fff96a | The same | 3.6% | 15% | 46 | Another load machine lost half its CPU time. Its queries were 111,000 of the 174,472 missed screens and 1,015 sweeps. One of its timeouts came 0.56 s late (P6) |

**The machines were the cause, and not the code.** The commit that had missed 0.091% missed 1.8% here. On each of the seven sound load machines, both commits missed about 9,000 queries, in the same two bursts:
the first rule change, half a second before the slow rack, and the activation of 10,000 rules.

Cold code was the wrong guess for the first burst. The compilers took 6% of a coordinator's core for two seconds, and a local run showed that the warm-up had compiled the rebase and that nothing was discarded.
Half of the missed screens waited for [the roots of the pin tree](pin-relay.md#roots-that-are-late-together).

## Fifth runs

Pins now bypass late roots and do not wait for topology epochs, and join workers are balanced by their backlogs. Neither a cell nor the simulator has shown the bursts or the stalls of a zone's repair. Are they gone?
The slow rack starts 4 s later, to tell its cost from that of the first rule change.

Commit e5c5a128. The hypervisor took 43 to 47 cores, and both runs are void. Neither gave a wrong answer.

| Workload | Seed | Screens missed | Sweeps missed | `belt` p50, ms |
| --- | --- | --- | --- | --- |
| 160,000 scans/s, 66 s | 332 | 210,862 of 4,799,064 | 284 of 6,698 | 34 |
| `larkspur-zones` | 331 | 2,383 of 5,996,962 | 106 of 14,948 | 33 |

**The bursts are gone.** One load machine again lost half its CPU time. It had 210,209 of the failed queries, and all 121 late timeouts (P6). The other seven had 300 together, against 63,000 before, and the first rule change cost none.
The changes landed together, so this run does not separate their gains.

**The repair of a zone no longer stalls queries.** About 2,000 of those screens were two stalls of load machines. 98 of the sweeps fell in the 7 s until the groups had shrunk, and waited for intake nodes.
Unconfirmed stores were 0.38% in the first minute, 0.11% with two zones, and 0.055% during the return.

A load machine of six cores needs 3.5 of them, so it cannot lose half. The next runs have more of them.

## Sixth runs

What does the release's code miss at 160,000 scans/s with crashes and a scorer activation, without a zone, at 66,000 without reuse, and at 40,000, when no load machine is near its capacity? These runs have 14 load machines.

The hypervisor took 60 to 77 cores, up to 4.7 of one machine's 8, and the round trip was 3 ms. All three runs are void.

| Commit | Workload | Seed | Screens missed | Sweeps missed | `belt` p50, ms | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1f5198b2 | 160,000 scans/s, 110 s | 341 | 5.7% | 61% | 80 | None |
| 1f5198b2 | `larkspur-zones` | 342 | 1.05%, of which three quarters waited for a pin | 6.0% | 48 | One late timeout (P6) in the first 0.2 s of the warm-up |
| e5c5a128 | 160,000 scans/s, 66 s | 345 | About 9% of all queries, by the load machines' logs | | | Not checked |

The last run repeats the commit that had done well an hour before, so the machines explain the first. No such control exists for the zones. The runs without reuse and at 40,000 were dropped, because they would have been void too.

**On such machines the fleet stays in a worse state than the lost CPU time explains.** Coordinators used 50% of a core instead of 33%, and the verdict hit rate fell from 75% to 33%, so join workers stayed near their limit.
Failed sweeps lower that rate, and screens that are hedged to a substitute are joined twice and cached away from their home. Neither share was measured.
