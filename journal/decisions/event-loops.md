# An event loop for each core

**Problem.** A coordinator was one thread. A rule worker had a pool, but ran every join below 2 ms on its event loop, so with rows that cost
nothing it did 2.4 times on 8 cores what it did on one. The target for both is 6 times.

## The coordinator

| Option | Outcome |
| --- | --- |
| One thread does the I/O for several engines | Not built. Sockets, parsing and encoding are over a sixth of the loop's samples |
| Accepted connections are dealt to the loops | Not built. A group's stations would land on different loops, each of which writes to the group: by estimate 2.8 times the write packets on `larkspur`. One pooled client would use one loop |
| Requests are handed to the loop of their group | Not built. Two hand-offs for each request, and cancellations, probes and a hot group all need routing of their own |
| **Each loop is a coordinator to its callers** | Kept. Routing, shards, diversion and failover already handle many small coordinators, and no state machine changed |

The topology has a coordinator's loop count, and a connection names its loop in one byte before TLS. A node with one loop pays for that with
one handler, which leaves after a connection's first read.

| Concern | How the process shares it |
| --- | --- |
| Pins | A further loop is a child of the first in the [pin tree](pin-relay.md), so the relay's rule for sharing a round applies unchanged |
| Status, metrics, traces | The loop that is probed merges the reports of all |
| Decision log | Each loop encodes, and one thread writes one set of files. Batches overlap in time, so an unfinished search reports its gap from 2 s earlier. That is too little after a longer stall of the disk |
| Memory | One limit for rows, published in steps of 1/4,096 of the heap, and one for each direction of the transport |
| Health | **Not shared.** Each loop uses its own shard's workers, and its model changes with every reply |

The rate limit of a token, the limit on unconfirmed writes and the cache of deltas apply to each loop. The simulator runs the loops too, from seed 5,000,001.

## The rule worker

It keeps one loop and one queue, because a queue for each core would give up the pooling of a large machine.

| Change, on 8 cores with free rows | Million rows/s | Machine |
| --- | --- | --- |
| Before | 0.92 | Busy, one run |
| A cheap join leaves the loop while another slice is running; a young generation of 256 MiB instead of 64 | 1.55 | The same. The two were not separated; collections fell from 0.10 to 0.06 cores |
| Scores in flat arrays, and a deeper queue from the load | 1.69 | The same; within its noise |
| No write to the scorers' shared profile for each row; the scorer's thread fetches the payloads | 2.57 to 2.63 | Quiet, medians of three on two machines; within their noise |

**Wrong guess:** that false sharing was the loop's largest cost. A fifth of its samples were at that line, and they moved on to the next.

## Scaling

`CoreScaling` on an idle virtual machine with 32 vCPUs, with the node confined by `taskset`. One and eight cores alternated. The load is a closed
loop, and no answer is checked. Cells are thousands of rows a second.

| Node and rows | 1 core | 8 cores | Ratio of medians; worst pair | Busy cores, of 8 |
| --- | --- | --- | --- | --- |
| Coordinator, screens of `engine-overhead` over 4 groups | 74.5, 72.6, 72.4 | 453, 441, 387 | **6.1**; 5.3 | 4.9 to 5.2 |
| Rule worker, `larkspur`'s 650 µs | 1.43, 1.44, 1.43 | 9.86, 10.18, 10.08 | **7.0**; 6.9 | 7.3 |
| Rule worker, free rows | 480, 460, 454 | 2,548, 2,633, 2,778 | **5.7**; 5.3 | 6.0 to 6.3 |

- Neither coordinator was full: the small one used 0.87 cores. These runs had 1,000 screens running in each client, and the benchmark now has 1,400.
  The large one also has twice the young generation for each loop.
- With free rows the worker's loop is the limit: 0.35 µs for each row, in the socket, the parser and the wake-ups of other threads.
- With only 2 groups, a busy machine gave 264,000 on 8 cores: two loops were 80% busy and the others 15 to 44%.

## Large processes against small ones

`rack-stampede` at 5,200 scans/s for 45 s with its random faults and the slow rack, on five eight-core machines that were one rack each, with TLS
and `cgroup` limits. Both fleets have 15 cores of rule workers and 15 of coordinators. Seeds 7301 to 7303 alternated, and no promise was violated.

| | 30 workers and 15 coordinators | 5 workers and 5 coordinators of 3 cores |
| --- | --- | --- |
| Screens missed, of about 117,000 | 5, 0, 0 | 0, 0, 0 |
| Sweeps missed, of about 2,280 | 0, 0, 0 | 0, 1, 0 |
| `belt` p99, ms | 80, 87, 85 | 56, 67, 65 |
| `sweep` p99, ms | 162, 207, 186 | 164, 293, 273 |
| CPU seconds of coordinators; of workers | 81, 77, 74; 377, 390, 388 | 74, 76, 77; 404, 397, 397 |
| Processes times the largest resident memory, both roles | 11.3 GiB | 4.3 GiB |

Large processes answer screens sooner and need far less memory. They save no CPU time, and their sweeps have a longer tail, whose cause was not traced.
