# Checking that sweeps are complete

## Problem

With several load hosts, the checker required only rows that were confirmed 100 ms before a sweep, the assumed clock uncertainty.
`larkspur` sweeps the last 75 ms, so no row was required, and sweeps that returned nothing passed. The work ratio summed the
requested stand-in time, so an empty `burn` passed too.

## Options

| Option | Required share on `larkspur` with four load hosts (estimated) | Cost |
| --- | --- | --- |
| Exact order within a host | At most 25%, because a host has a quarter of the rows | None |
| Also move a fifth of the workload's sweeps back in time | About 35% | A lagged window has no row in flight, so it holds more rows, and the miss rate is no longer that of the file |
| Also add enough lagged sweeps to pass a quarter | 25% | About 10% more join work |
| Infer the clock offsets from the histories | No gain: the tightest causal bound is a whole sweep's latency | None |
| Measure the offsets | That of one host, less the rows confirmed within a round trip | Ten UDP probes a second from each load host |

The first and the last are built. Small lagged sweeps, of 1% of the scans, cover what no sweep of the last 75 ms can: older rows
during a fault. They do not count towards the required share.

## Mutations

One run each of `smoke` on real processes, on one host, with `--policy static --set warmup_s=2 --set duration_s=8 --set rules.count=500`.
The required share was 90 to 94%. Both sweep mutations spared the final audit.

| Mutation | Work ratio | Violations |
| --- | --- | --- |
| None | 1.021 | 0 |
| `ThreadProcessor.burn` returns at once | 0.009 | 1, `work` |
| Sweeps of the last 450 ms read nothing | 1.014 | 28 |
| Older sweeps read nothing | 1.037 | 4 of P8, all in lagged sweeps |

## An audit that could not fail

`QueryAudit` compares each query's winning joins with its rows, and threw an exception from inside the engine. The engine logs an exception of a query that has ended
and carries on, so the audit could fail no run. This showed when cheap screens began to share attempts: it threw 214 times in random-fault seed 1000002, and the seed failed only
because each exception also skipped the query's cleanup, until leaked tasks filled every window. The audit now throws an `AssertionError`, and the cleanup always runs.

Sharing hid a second kind of failure: after an exception in a shared pipeline its screens run again alone, so no response shows it. With a mutation that throws at
every commit of a shared pipeline, seed 1000002 logged 113 exceptions and passed. `InternalErrorFilter` now fails the run at the first one that the engine logs,
and `InvariantMonitor`, which runs inside the sender's call, throws an `AssertionError` too. A mutation that counts one row's commit twice fails `QueryAudit` in that seed.
