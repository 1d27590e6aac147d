# Slowed coordinators and refused parts

## Problem

On [real machines](fleet-peak.md), the slow rack of `larkspur-peak` holds three coordinators. That of `peak-cell` holds none, so no earlier run had shown this.

- Callers left a slowed coordinator within 100 ms. Without queries it then looked healthy, its reported load faded, and they returned. All three used 70 to 100% of their
  reduced quota for the whole fault, and each return missed 100 to 300 screens.
- A sweep has a part on each of the 50 coordinators, and one refused part ended it. At 40,000 scans/s, 39 of the 43 missed sweeps were such refusals.
  A coordinator also refuses parts for a moment after each pause.

## Options

| Option | Result |
| --- | --- |
| A longer fade, or a quarantine that doubles | Not built. Each trial with real queries costs about 100 screens. Five trials of three coordinators are five times the run's whole allowance |
| The balancer publishes a list of avoided loops | Not built. It changes the clients, needs two timely reports from a loop that is stalling, and still has to decide when to try again |
| **The coordinator tests itself** | `CpuProbe` replays its usual CPU use for 100 ms, twice a second, and it reports the highest load until that succeeds. Callers need no change |
| A fixed share for that test | Not built. A coordinator with a low CPU limit, or on a crowded machine, would never pass |
| **The root moves a refused part** | Only if its coordinator is full and the median one is not busy, so a general overload still costs one attempt |
| **A hedge passes over a full substitute** | A hedge went to the first substitute or nowhere. That one reports a high load for a second after its own pause, so two pauses in a row cost 20 screens on the fleet. Passing over it also while most loops are busy missed more screens with all coordinators slowed. It has a scripted test, and no measurement of its own |

The probe sees a lack of CPU time. It does not see instructions that have become slower, for which the balancer's outliers remain.

## Measurements

Simulated: a third of `larkspur-peak` with 16 coordinators, 51,200 scans/s, its random faults, and one rack slowed tenfold for 10 s. Seeds 1 and 2, pooled.

| Change, on top of the row above | Screens missed, of 716,128 | Sweeps missed, of 2,779 | Sweep p99, ms |
| --- | --- | --- | --- |
| Before | 338 | 36 | 378 |
| The probe, passing at 60% of the usual share | 8 | 3 | 146 |
| Refused parts move | 8 | 0 | 146 |
| A starved coordinator needs its whole share, and probes only among calm peers; hedges pass over a full substitute | 0 | 0 | 135 |

The eight screens followed a probe that passed wrongly, because 60% of the usual share was close to the slowed limit.

## What failed

**The first probe made a general slowdown worse,** and 0.4.0 has it. With all three coordinators of a small simulated cluster slowed sixfold, each was starved, and spent its CPU time on the probe.
Sweeps' misses rose from 20% to 95%. The test of that case limits only the screens' misses, and passed by chance. Probing only while the median load is low gave 36%, because that median is 300 to 500 ms old
at the onset. Waiting 500 ms before the first probe gave 23%, against 21% before all these changes, over 16 seeds.

## Oversubscribed hosts

Each draw of the fleet had two or three machines that lost half of their CPU time in stalls of tens of milliseconds. Their coordinators kept 30 to 50% of a core's work throughout, and every sweep waited for them.
A stall counted fully only within 15 ms of the previous one, and the probe passed between stalls.

`StallMonitor` sums the stalls of over 12 ms with a memory of a second. It has a timer of its own while it reports, so no query is needed to test the loop.

Simulated: 14 coordinators at 44,800 scans/s, with one rack paused 55% of the time for 10 to 80 ms, for 6 s and two seeds. Missed screens fell from 96 to 0 of 268,303, and the sweeps' p99 from 240 to 192 ms. It has no real run by itself.
