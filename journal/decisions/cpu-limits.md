# CPU limits with cgroups

## Problem

A quota stalls a process for the rest of its period. With the usual 100 ms, a node at 0.25 core stops for 75 ms, which is half of a `screen` deadline: the limit would itself be a fault.

## Periods tried

One spinning C process for 4 s in each cgroup, all at once. cgroup v1, `CONFIG_HZ=250`, 32 vCPUs at a load average of 48 from other work, one run. A stall is a gap of over 0.5 ms, so it includes waiting for other work.

| Limit, cores | Period, ms | Delivered, cores | Mean stall, ms | Longest stall, ms |
| --- | --- | --- | --- | --- |
| 0.25 | 4 | 0.242 | 7.2 | 18 |
| 0.25 | 5 | 0.242 | 7.7 | 22 |
| 0.25 | **10** | 0.250 | 8.8 | 24 |
| 0.25 | 20 | 0.251 | 10.9 | 29 |
| 0.25 | 100 | 0.248 | 16.4 | 78 |
| 0.5 | 4 | 0.473 | 3.5 | 16 |
| 0.5 | **10** | 0.492 | 4.4 | 13 |
| 0.025 | 40 (the 1 ms minimum quota) | 0.025 | 103 | 276 |

The guess was that the shortest period is best. It is not: the kernel enforces a quota at its 4 ms tick, so periods under 10 ms barely shorten the stall, and they delivered 3 to 5% too little. Hence 10 ms.
The last row is an intake node under `slow_cpu` with factor 10. It runs for a tick and then repays it, so it looks like a node that pauses for 100 ms at a time. No period avoids that on this kernel.

## Burst and weight

A quota is handed to processors in slices of 5 ms, and an intake node's is 2.5 ms in all. A thread that wakes on another processor therefore
often finds none. Coordinators were hardly throttled, but waited for a processor behind workers of equal weight.
One run of `overload` in its burst, with the settings changed every 4 s, each on top of the one before:

| Setting | Intake throttled, s per s | Coordinators' wait for a processor, s per s | `belt` p99 |
| --- | --- | --- | --- |
| Neither | 9.2 | 3.0 | 108 to 138 ms |
| A burst of one period | 5.3 | 2.5 | 91 to 105 ms |
| A scheduler slice of 0.2 ms on coordinators and catalog replicas | 4.5 | 2.6 | 99 to 141 ms |
| Four times the weight on coordinators | 3.9 | 0.9 | 79 to 96 ms |
| A slice of 1 ms on workers | 4.1 | 0.9 | 79 to 88 ms |

The burst and a weight in proportion to the limit are kept: both bring the emulation closer to separate machines, and neither raises a
node's mean limit. They apply to every policy and to the peer stack. The slices gained nothing.

## When a limit applies

A limit stands for a node's capacity under load. Applied from `exec`, it would stretch each CPU second of start-up and warm-up to 4 s on an intake node, and the JVM would size itself from the quota on a restart only.
So a process joins its cgroup before `exec`, and is limited from the start of warm-up, or from readiness after a restart. The cost is that catch-up after a restart is faster than the limit allows. The alternative was not measured.

## Not tested

Version 2 is tested on plain files only, because this machine binds the `cpu` controller to version 1.
