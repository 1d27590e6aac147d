# Stalls at the first use of code

## Problem

On real processes, the first loss of coordinators missed thousands of screens, and a second, heavier loss missed none. The first batch of a rolling restart and the first change of a group behaved alike.
The JVM's logs showed three causes, each on all nodes at once:

- Linking a lambda takes about 1.4 ms of CPU, and the first change of a group linked about 40 on each intake node.
- C2 compiles an unlinked lambda, an unresolved or uninitialized class, and a catch block that has not run as traps, in spite of `PerMethodTrapLimit=0`.
- The discarded methods, such as the socket's read loop, are compiled again within the node's quota, for up to half a second.

## Options

| Option | Outcome |
| --- | --- |
| More scenarios in the warm-up | Tried for [a group's change](automatic-repair.md#results). It removed only some traps, and each feature needs its own |
| Resolving call sites through JVMCI in the training run | Not built: every node would need that module |
| **A cache from a class list that names every call site and class reference, all classes initialized at the start, and `-XX:-ProfileExceptionHandlers`** | Chosen. The cache loses its method profiles, which only nodes of over one core used. That loss is not measured |

## Measurements

One run each on 32 cores with `cgroup` limits, shortened to 22 and 24 s, before and after "Link every lambda in the AOT cache, and initialize classes early". The three parts were not measured by themselves.

| Workload | Screens; sweeps missed before | After |
| --- | --- | --- |
| `coordinator-loss`, no reuse | 2,985 of 87,862; 79 of 1,086, all in the 2 s after the first loss. The hypervisor took 4 s | 1, in the first second; 0 |
| `zone-loss`, until 20 s after the loss | 0 of 96,379; 0 of 2,356 | 0; 0 |

Initializing the classes takes 0.5 s. A few traps for library classes remained; two later commits resolve class references for them, and have no such run.

## What failed

- Without `-XX:-AOTReplayTraining`, a JVM with `-XX:-UseTypeSpeculation` refuses the cache, and only runs more slowly. `AotCacheTest` now starts a JVM with each kind of node's flags.
- The JVM silently skips a call site whose interface is not in the list.
