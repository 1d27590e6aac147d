# The baseline

The tag `baseline` is commit 452eea1f8d4071d4101bbbe36ea50883e6e4ad16, a complete Shunt after the first tuning in the simulator and before any
tuning on real processes. Later versions are measured against it.

`workloads/smoke.json` at that commit, one run each, on 32 vCPUs:

| Policy | Screens missed | `belt` p50, p99 | Sweeps missed | Replans | Violations |
| --- | --- | --- | --- | --- | --- |
| `adaptive` | 0 of 1,561 | 4, 8 ms | 0 of 52 | 9 | 0 |
| `static` | 51 | 4, 250 ms | 7 | 0 | 0 |

The first table of all five policies on real processes was measured at 0cd6d27, and is in [performance.md](../../docs/performance.md). It shows:

| Failure | Evidence |
| --- | --- |
| Stragglers under `static` | 23% of the sweeps of `fanout-tail` miss |
| Moved work on a node that lacks the pinned version | On `version-skew`: 324 fragments under `reroute-only`, 13 under `hedge` and none under `adaptive`. With routing by version turned off, 57,432 in the simulator |
| A stampede under `greedy` | Weak on `rack-stampede`: 57 missed sweeps against 16. See `rack-stampede-hard` in [stampede-control.md](stampede-control.md) |

That page also compares the tag with a later commit. In its `crash-recovery` runs, seed 2 missed about 850 screens at both commits while a
catalog majority was nominally up. A pause of a third replica while two were killed would explain that, but it was not checked.
