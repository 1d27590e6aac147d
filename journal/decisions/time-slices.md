# Time slices of the engine's threads

**Problem.** At the peak, the fleet's threads wait for a core although its machines are not full. A screen needs about ten wake-ups in sequence, and each can land behind a join or a scorer's call, which Linux lets run for 2.8 ms.
These are ms/s of a mean node on the fleet, with 0.5.0:

| Scans/s | Machines idle | Coordinator's loop: runs, waits | Catalog's loop | Intake node's loop | Its commit thread |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 71% | 218, 9 | 194, 28 | 23, 3 | 13, 3 |
| 160,000 | 37% | 345, 74 | 175, 90 | 44, 41 | 23, 30 |
| 240,000 | 22% | 421, 223 | 150, 189 | 46, 122 | 21, 61 |

**The limit** is no wait at all: these threads together need a tenth of a machine.

| Option | Assessment |
| --- | --- |
| Nice values | They act only within a cgroup, and each node has its own |
| Weights of cgroups, or real-time priority | They need a privilege and an operator's setting, and change the shares under overload |
| `SCHED_BATCH` for joins | It only stops joins from preempting others. No gain below |
| **Time slices, with `sched_setattr`** | Kept. From Linux 6.12, the thread with the shorter slice has the earlier virtual deadline, and a cgroup takes its shortest runnable slice |

## Choosing the lengths

A C program imitated a machine on three shared virtual cores, with a cgroup for each process. Four "joins" ran for 5 ms and slept for 2.5 ms on average. Three "intake nodes" ran for 0.3 ms every 6 ms, a "coordinator" for 0.4 ms every 1.2 ms,
and a "tunnel", which stands for any other program, for 0.1 ms every 0.6 ms. Cells are the wait for a core in each cycle, in µs: the mean and p90 of one run of 5 s.

| Short, long slice | Intake | Coordinator | Tunnel | Join |
| --- | --- | --- | --- | --- |
| Default | 576, 2,284 | 664, 2,904 | 459, 1,715 | 1,717, 4,412 |
| 0.5 ms, default | 172, 497 | 234, 818 | 360, 1,289 | 1,918, 4,303 |
| **0.5 ms, 4 ms** | 165, 501 | 241, 856 | 227, 518 | 1,965, 4,361 |
| 1 ms, 4 ms | 210, 593 | 284, 1,152 | 254, 633 | 1,818, 4,091 |

In runs without the tunnel, 0.1 ms was slightly worse than 0.5, and a long slice of 10 ms raised the joins' p99 from 7 to 10 ms.
[An earlier trial](load-generator.md) of 0.1 ms had changed no latency. A first trial here did not either, on cores that a build had saturated: a slice orders the threads that are within their share, and adds no share.

## On real processes

Nine nodes with TLS and `cgroup` limits ran 1,500 scans/s on three cores of a shared machine, beside their load generator, and kept those about two thirds busy. A script switched the slices on and off every 6 s, eight times each.
Cells are ms/s, summed over a role's nodes. CPU time was the same to within 5%.

| Thread | Runs | Waits, default slices | Waits, with the slices |
| --- | --- | --- | --- |
| Catalog's loop | 46 | 36 | 18 |
| Coordinator's loop | 230 | 145 | 131 |
| Intake nodes' loops | 170 | 287 | 204 |
| Their commit threads | 82 | 228 | 202 |
| Their scorers | 210 | 83 | 124 |
| Rule workers' loops | 900 | 272 | 317 |

The screens' p50 was 18.8 ms without the slices and 18.5 with them, and their p99 varied more between the spans than between the variants. No query missed.
**The gain is smaller than the C program's.** Here four replicas wake at once on three cores, and so wait for one another. On the fleet, a group's replicas are on different machines.

## On the fleet

The machines were as idle as in the first table, but they were other machines, and many changes landed together. So this is no controlled comparison. Cells are ms/s of waiting, before and after.

| Scans/s | Coordinator's loop | Catalog's loop, which ran a third longer | Intake node's loop | Its commit thread |
| --- | --- | --- | --- | --- |
| 160,000 | 74, 69 | 90, 104 | 41, 26 | 30, 25 |
| 240,000 | 223, 156 | 189, 200 | 122, 77 | 61, 48 |
