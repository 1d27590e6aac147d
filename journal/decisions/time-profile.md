# Measuring where the time goes

## Questions for the fleet

A cell of 85 processes has shown neither of these, so they need 805 nodes on 56 eight-core machines, with 12 six-core load machines.

1. **At the brief's load, what do queries wait for?** In an earlier run the machines were 58% idle, yet the median sweep took 131 ms and the median screen 33. Which phase has that time? Is it every node's, or the tail from 90% of the nodes to the last?
2. **Beyond the fleet's capacity, where does the CPU time go,** and what do the screens that miss wait for?

The first is `larkspur` with a `lag_ms` of 200 and a delayed rack, for 150 s. The second is the first 110 s of `larkspur-peak`.
Both run on 7d375069 first. Its `shunt bench` has no profile, so that commit is built with the current sources of the benchmark. Its nodes and its client stay unchanged.

## How the limit is counted

The limit is the longest chain of steps that the promises need, with no queue and no timer. Each run takes R, the round trip between two machines, and S, the time of a synced 4 KiB write, on its own idle machines.

| | Limit |
| --- | --- |
| A screen | 2 R + S + two rows' CPU time. One round trip is the client's. The pin, the write and the join share the other |
| A sweep | 5 R (client, pin, part, read, join) + merging its rows. A fully cached sweep needs no join, and a pin could overlap the reads, so a design can beat this count by up to 2 R |
| The peak | The distinct rows' stand-in cost, over the join workers' CPU limits less the stolen share. Above 1 the fleet cannot carry the load, and only sweeps should miss |

A row costs 0.65 ms. With an R of 3 ms, that makes about 8 and 17 ms.

## The table's layout

Each run fills one column, from its `time_profiles`. [The first table](time-on-the-fleet-0.5.md) is of 0.5.0.

| Row | Columns | Source |
| --- | --- | --- |
| Each class | Queries, missed, p50, p90, p99, the last, the limit | `classes`, `load_groups`; lagging load machines in a row of their own |
| Each phase of each class | When half, 90% and all of its nodes had finished in the median query. Its end at p50, p90, p99 and the last | `phases` |
| The fastest 90% and the slowest 1% of each class | The mean time, by what they awaited | `waits_ms` |
| The machines, at p50, p90 and the worst | Computing (`user`), sending (`kernel` and `interrupts`), on disk (`io_wait`, `io` pressure), stolen, idle | `machines` |
| Each role | CPU time, run queue and throttled time | `roles` |
| The last tasks | A fault, a slower machine (`stolen_time`, `busy_machine`), more work, or waiting for others (`late_start`, `replanned`, `other`), beside the same shares for all tasks | `causes` |

The load is continuous, so no machine finishes. Each query is a job, and "up to the 90%" means the fastest 90% of them.

## Sources of the phases

| Option | Why not |
| --- | --- |
| The coordinators' records of slow requests | They cover only requests that took half of their timeout, or failed after a tenth. They still explain the misses |
| `screen_stage_microseconds_total` | Only means, and only screens. It is still the only source for the time at which a write is sent |
| New histograms in the nodes | They would be on the hot path, and 7d375069 would lack them |
| OpenTelemetry export | It needs a collector, and its spans lack the client's latency |
| **`explain` on a sample of the queries** | Chosen. Every release has it, and it names the node of each task |

## What the figures cannot show

- A traced screen does not share its pipeline with others, and a traced sweep carries the traces of all its parts. Both may be slower than the rest, and the report has both latencies. That is why `--traces` is off by default. Its cost has not been measured on an idle machine.
- Only answered queries have traces. In overload they are the survivors.
- A part's tasks are placed as if its request had arrived at once, so they appear early by that transit, and `part` gets the difference.
- The kernel's time includes system calls for files and timers, so it is an upper bound for sending. `roles` divides it by thread name.
- A cause is a coincidence in time, at a resolution of a second for machines. It counts only where it is more frequent among the last tasks than among all.

## Rehearsal

Four hosts on loopback ran seven nodes of 7d375069, on a machine that others were using, so its latencies mean nothing. One load host was stopped for 0.6 s, and was reported as `lagging`.
The load hosts' queries and misses added up to those of the classes. In a run on one host, the threads' time added up to 0.78 cores, and the processes' to 0.79.
