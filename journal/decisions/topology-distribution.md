# Topologies and rule versions in a fleet of thousands

## Problem

Each pin reply to a lagging coordinator carried the whole topology, and each worker fetched all of it, and every rule change, from a
catalog replica. `simulated/fleet-3200` did not start.

## Changes

Each figure is one simulated run of that workload's 3,205 nodes, with its own seed. All predate catalog generations.

| Change | Conditions | Before | After |
| --- | --- | --- | --- |
| Messages name an epoch, and nodes fetch deltas, workers through a tree | High costs | 1,796 nodes unready after 60 s | Started and warmed up in 23 s. A drain took 98 bytes a transfer, and the replicas sent 185 of 3,299 |
| Join workers relay chunks through a binary tree | Calibrated costs, 4,000 scans/s, a dead rack, 200,000 rules | Acknowledged in 31.9 s | 1.7 s. The replicas sent 0.27 of 21.6 GB |
| The interval of group reports grows with the unstarted groups | | | Not measured by itself |
| The fleet shares one budget for bursts of progress reports | Full load | 80,000 reports in the first 266 ms, and screens missed their pins | Not measured |

A drain at a tenth of the load then missed none of 11,930 screens with calibrated costs. With high costs, and only the first change, 19% missed, mostly for their pins.

## The whole fleet under load

`simulated/fleet-3200-changes` has 3,205 nodes, 1,600 clients and 160,000 scans/s, with a drain at 1 s, a dead rack from 2 s and an import of 200,000 rules at 4 s.
One simulated run of 10 s, with calibrated costs and reuse, had no violation:

| Screens missed | Sweeps missed | `belt` p99 | Stores unconfirmed | Import acknowledged |
| --- | --- | --- | --- | --- |
| 0 of 800,586 | 0 of 1,031 | 58 ms | 0.13% | 2.3 s |

That is too few sweeps to show a rate of 0.01%. The run took 631 s in a heap of 40 GiB; 12 GiB did not suffice for its report.

With [partial pins](partial-pins.md), a simulated run of 8 s at a tenth of the scans, with 400 clients and seed 213, missed none of 63,910 screens and 809 sweeps, and had no violation. It took 498 s in 11 GiB, and its import was not timed.
A run at a quarter of the scans did not end in 15 minutes in that heap, and the full load was not repeated.

## Options

| Option | Assessment |
| --- | --- |
| A small delta inside the pin | It saves a round trip, but every repeated pin repeats the delta, and a large one needs a fetch anyway |
| **Hold the message until the topology is fetched** | Chosen. To the pin protocol that is a delay, so its models still apply. A relay's epoch must be fetched exactly, because its later ones may not be on a majority |
| A delta of members and groups | Every new field needs code, and a forgotten one makes nodes differ |
| **A delta of encoded top-level fields** | Chosen. It carries fields that a release does not know, and a checksum covers the result |
| Relay a rule version once it is complete | Each level would add a whole transfer time |
| **Proxy each chunk on demand** | Chosen. A parent also serves a version that it has not been offered |

## Open

- Each node still parses, indexes and stores the whole topology for each epoch. The simulator charges nothing for that.
- Each client can connect to every coordinator.
- The leader visits every join worker for each readiness report. Coalescing those checks broke two tests of the activation's timing, and was dropped.
- Witness rounds kept the replicas at about 35,000 replies a second after the start.
