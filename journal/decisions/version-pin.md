# Pinning a rule version

## Problem

Every query needs a version that is at least as new as every acknowledged change (P3) and every returned result (P4). With
each replica paused 1% of the time, any design that waits for one particular replica misses far more than the 0.001% that
belt queries are allowed.

## Options

| Option | Result |
| --- | --- |
| Highest version of the first majority | Wrong. The leader answers with version 8 and freezes, and the next majority has only 7. `models/pin.pml -DNO_WRITE_BACK` finds it |
| Wait until a majority has applied that version | Safe, but it stalls. With three replicas, a frozen leader and followers at 8 and 7, nothing changes until an election ends. `-DWAIT_FOR_APPLY` ends in an invalid end state. Also requiring a majority at or below the version, as the first design did, has the same stall |
| Raft ReadIndex at the leader | Safe, and as fast without faults, but every leader pause is an outage (below) |
| Read leases | Cheaper and faster, but they depend on clock rates, answer without a majority, and delay each change (below) |
| **Quorum read with write-back** | Chosen. An active version is a committed fact, so a coordinator may tell it to a replica that has not applied it yet. Any majority can finish a round |

The write-back also removed a mechanism. The leader does not track what its followers have applied: the coordinator runs one
more round after a change, and that is the acknowledgement barrier.

I first meant to write back only the rule version. The topology needs it too: a coordinator that alone knows of a new station
can confirm a scan that another coordinator's sweep of "all stations" omits.

## ReadIndex against the quorum read

Commit 53d6c0c has the experiment (`PinComparison`). Five Ratis replicas and the coordinator ran in one JVM over loopback, at
600 rounds/s for 12 s, alternately and three times each. The machine had 32 cores and a load average near 20 from other work.
The ReadIndex client asked the last leader, and all replicas after each 8 ms of silence. A pause blocked the leader's event
loop for 100 to 600 ms, every 2 s.

| | p50, ms | p99, ms | Maximum, ms | Rounds over 150 ms |
| --- | --- | --- | --- | --- |
| Quorum, no faults | 0.38, 0.35, 0.47 | 3.6, 3.4, 5.3 | 15, 8, 16 | 0 |
| ReadIndex, no faults | 0.36, 0.47, 0.50 | 5.0, 1.7, 3.3 | 12, 8, 26 | 0 |
| Quorum, leader pauses | 0.44, 0.43, 0.48 | 3.1, 1.1, 2.2 | 12, 12, 9 | 0 |
| ReadIndex, leader pauses | 0.61, 0.58, 0.56 | 244, 311, 357 | 301, 386, 432 | 5.1%, 7.0%, 8.3% |

I had expected ReadIndex to be several times slower without faults. It was not, on this RPC layer, and its CPU per round was
about the same (570 to 760 µs against 680 to 810 µs for the whole JVM).

## Read leases against the quorum read

Commit 71cbfdd has the experiment (`-Dshunt.experiment=leases`). A replica grants a lease with its pin reply unless it knows of a version that
awaits activation. With grants from a majority, a coordinator reuses that pin for 400 ms, and renews it halfway. The leader activates a version
450 ms after its commit at the earliest, and until then coordinators fall back to quorum reads. Topology changes were not covered.

The variants are those of [scan-quorum.md](scan-quorum.md), in the simulator, with three seeds. No query missed, and no promise was violated.

| Variant | Pin | `belt` p50, p99, ms | `sweep` p99, ms | CPU per scan, µs | Packets/s | Pin requests/s | Slowest acknowledgement, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fanout-tail` | Quorum | 19, 55 | 139 | 4,337 | 32,800 | 1,940 | 129 |
| | Leases | 17, 49 | 132 | 4,076 | 28,900 | 161 | 708 |
| `rack-stampede` | Quorum | 28, 108 | 333 | 2,999 | 26,100 | 2,205 | 144 |
| | Leases | 25, 94 | 319 | 2,812 | 21,600 | 268 | 519 |

Leases save 6% of the CPU, and are not in the product. They would make P3 and P4 depend on clock rates, break P7 for the length of a lease,
and miss the 250 ms for an acknowledgement. These runs have neither clock drift nor a catalog outage, so they do not show the first two.
I had expected leases to depend on the leader, as ReadIndex does. Leases from a majority do not.

## Handover to a new version

**Problem.** In a full `rack-stampede` on real processes, 49 of 89 missed sweeps fell in the two seconds after one rule change during the slow
rack. The first screen on the new version can be held for 100 ms. Every sweep that was still running then was run again, 10 to 15 of them, on join
workers that were already 90% busy.

| Option | Assessment |
| --- | --- |
| Hold screens longer | Their deadline is 150 ms |
| Run old-version sweeps first at the workers | Not built: the backlog itself is longer than the hold |
| Update a sweep's verdicts with the changed rules only | Not built: a result would no longer come from one join against one version |
| Let sweeps use a committed version before the leader activates it | Not built: a leader that pauses at that moment strands them, about once in 70 changes |
| **Log the activation, and let each replica report it late** | Chosen. The version is already a committed fact, so any coordinator can end the handover by write-back, and to the protocol it is only a slow replica |

The duration is what the coordinators ask for, from their slowest recent sweep, because a fixed one would slow every change on an idle cluster.
With three changes in a 20 s run of `rack-stampede`, the clients reran 4 queries. The cost is the acknowledgement: 150 to 300 ms became 370 to 420 ms
there, and 170 to 220 ms on `fanout-tail`, both before the index builds became cheap.

### Ending the handover early

The requested duration follows the slowest sweep of the last seconds, so one slow sweep made the next changes wait 220 ms, which alone nearly
exhausts T5. The leader now sends each coordinator the successor, and ends the handover when all have answered that they run no older sweep.
The timer remains as the bound. The notice is a pin reply to no request. A disconnect counts as a consent.

| Option | Assessment |
| --- | --- |
| Cap the handover at what is left of 250 ms | Not built: it would cut the handover when sweeps are slow, which is when they need it |
| Pin requests extend the handover while old sweeps run | Not built: a replica outside that coordinator's majority would end it for all |
| **Each coordinator's consent** | Chosen, for two messages per coordinator and change |

In one 20 s run of `version-skew` each, the median handover fell from 92 to 34 ms, and the clients' reruns for a version from 35 to 8.
The notice also reaches a coordinator whose majority has not applied the activation yet, which probably explains the reruns.

P3 and P4 hold whenever a handover ends, so removing the consent cannot violate them. `models/pin.pml -DCONSENT` therefore checks what the
consent is for: after an early end, no sweep runs on an earlier version. It holds in 11.7 million states with two versions, and in 3.9 million with
one version, a restart and a freeze. Four mutations violate it: no consent, a consent to an earlier successor, a consent while an old sweep runs,
and a consent without learning the successor. I stopped the search with two versions and a freeze at 3 GB.

### Sweeps that take longer than the interval between changes

In random-fault seed 6761, a sweep of 500 ms with a deadline of 2 s met six versions, and was rerun until it timed out. The limit of 250 ms had been chosen for deadlines of 500 ms.
It is now half of the sweep's deadline, up to 1 s, and that seed has no miss. The cost is a later acknowledgement while such a sweep runs. Changes that keep coming
faster than a sweep of over 1 s can finish still starve it at a client that also screens.

### A follower cut the next handover short

Seed 8029 still reran five such sweeps. **Wrong guess: that no schedule could answer them, so that the check was at fault.** Only the reruns were infeasible. Three causes, in the order found:

| Change, on top of the row above | Missed queries in that seed |
| --- | --- |
| None | 5 |
| A sweep's predicted latency counts as soon as its input is known. Only ended sweeps had counted, so the first long one was always rerun. The limit is the deadline less 250 ms, up to 2 s | 1 |
| A sweep of over 310 ms asks for that whole limit, since consent ends the handover early | 1 |
| A follower starts a new handover although the timer of the previous one still runs | 0 |

The leader ends a handover by consent, and followers learn the version by a write-back, which had left their timers running. The next change then inherited the rest of that timer, and
the first follower whose timer fired ended the handover for all. The seed's last sweep now takes 1,988 of its 2,000 ms, so it is close to the join worker's capacity.
Seeds 6400 and 6939, whose misses had been excused, have none either.

## Asking only a majority

On the virtual clock, with five replicas each paused 1% of the time for 100 to 600 ms, a 1 ms round trip and a rule change
every second, three seeds of 3 million rounds gave:

| Requests for each round | Rounds over 5 ms | Over 12 ms | Over 140 ms |
| --- | --- | --- | --- |
| 3.02, against 5 for asking all | 1,800, 1,839, 1,919 | 0, 47, 114 | 0, 9, 0 |

That is 0.0001% over 140 ms, and 0.0003% in the worst seed. The log in this experiment commits regardless of pauses, so it
measures the pin alone.

## Simultaneous GC pauses

Replicas apply the same import at the same moment, so their GC pauses are not independent. The first version kept the active
rules in a `HashMap`. After a 200,000-rule import, the GC logs of all five replicas showed back-to-back young collections of
25 to 47 ms within the same 300 ms, and the slowest pin during three such imports was 10, 64 and 51 ms. With the rules in one
sorted byte array, and fewer copies of the delta, it was 9, 13 and 11 ms. These are one run each on a busy machine, and the
two changes were not timed separately.
