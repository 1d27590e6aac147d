# Where the time goes on the fleet: 0.5.0

Commit 7d375069 with the current benchmark, on 56 eight-core virtual machines and 12 six-core load machines, with TLS and `cgroup` limits. One run each, and no violation.
[time-profile.md](time-profile.md) has the questions, the method and what the figures cannot show. The traffic crosses tunnels that use the machines' cores, and the processors differ by up to a factor of two.

The round trip R was 2 ms, and a synced write S 0.3 ms. So a screen's limit is 2 R + S + 1.3 ms of CPU time, and a sweep's 5 R + 2 ms of merging.

| Column | Workload |
| --- | --- |
| The brief's load | `larkspur`, seed 601, 150 s, a `lag_ms` of 200. A rack is slow for 15 s, another is delayed by 50 to 200 ms five times for 3 s, and seven nodes crash |
| Beyond the peak | `larkspur-peak`, seed 603, 110 s. These machines nearly carried 160,000 scans/s, so the column is its 16 s at 240,000, before the slow rack. The screens alone then need 82% of the join workers' limits |

Times are in ms. A phase's time is its end, from the query's arrival at its coordinator.

| | The brief's load | Beyond the peak |
| --- | --- | --- |
| **Screens:** missed | 33 of 2,998,629 (0.0011%) | 68,441 of 1,921,286 (3.6%), 12% of them refusals |
| p50, p99; the limit | 31, 72; 5.6 | 75, 251; 5.6 |
| Rows dispatched: p50, p90, p99, last | 4.5, 12, 15, 32 | 2.4, 8.4, 21, 101 |
| Joined | 19, 29, 49, 157 | 60, 102, 170, 257 |
| Pinned | 19, 28, 43, 89 | 31, 54, 97, 200 |
| Stored and answered | 26, 35, 54, 157 | 61, 103, 171, 257 |
| The fastest 90% awaited | Join 12.7, dispatch 5.0, transit 4.8, pin 3.2, write 2.9, CPU 1.4 | Join 31, score 24, transit 11, dispatch 3.4, CPU 1.3, pin 0.8 |
| The slowest 1% awaited | Transit and earlier attempts 39, join 35, pin 5.6, dispatch 4.9, write 4.4 | Join 82, transit 67, score 66, dispatch 10, the load generator 8 |
| Causes of the misses | `pin` 20, `coordinator_queue` 7, `join_queue` 3, others 3 | `pin` 24%, `join_queue` 19%, `refusal` 12%, `coordinator_queue` 11%, `client` 10%, others 24% |
| **Sweeps:** missed | 28 of 15,051 (0.19%) | 1,386 of 1,552 (89%), 84% of them refusals |
| p50, p99; the limit | 97, 299; 12 | 393, 498; only 9 answered sweeps have a trace |
| Pinned: p50, p99 | 12, 30 | 16, 61 |
| Reads of the median sweep: half, 90%, last | 32, 43, **68** | 43, 64, 140 |
| Its joins | 42, 50, 51 | 145, 210, 307 |
| Its parts | 43, 57, **85** | 132, 257, 328 |
| The fastest 90% awaited | **Read 66,** part 13, pin 13, transit 9.6, join 1.0 | Join 133, read 106, transit 34, score 33, part 23, pin 22 |
| The slowest 1% awaited | **Read 274,** part 13, pin 11, transit 10 | |
| Why the last read was last | A late start 36%, a fault 18%, replanned 17%, stolen time 14%, more work 5%. In the slowest 10%, **a fault 77%,** against 1% of all reads | |
| Why the last part was last | Stolen time 34%, against 9% of all parts; replanned 11%, more work 8%, a fault 3% | |
| **Machines,** p50, p90, worst: computing | 11, 15, 17% | 58, 63, 70% |
| Sending: kernel; interrupts | 6.0, 8.8, 11%; 2.0, 2.6, 3.2% | 12, 13, 15%; 2.4, 2.6, 2.9% |
| On disk | 0.6, 1.0, 1.4% | 0.5, 0.9, 1.5% |
| Stolen | 5.3, 16, 26% | 3.0, 18, 39% |
| Idle, the median machine | 73% | 22% |
| Some thread waits for a core | 4.5, 9.2, 14% | 47, 59, 61% |
| CPU ms/s of a coordinator, an intake node, a rule worker | 216, 38, 90 | 483, 206, 436 |
| Their threads' ms/s in the run queue | 12, 14, 11 | 342, 336, 392; a rule worker is also throttled for 115 |

At the brief's load, three load machines lagged by 18 ms at p99.9. Their queries were no worse: 4 of 781,049 screens and 10 of 3,787 sweeps missed.
At 160,000 scans/s, 0.015% of the screens and 0.60% of the sweeps missed, and 0.024% and 2.3% with the slow rack. Over that whole run, the stand-ins burned 1.22 times the distinct rows' cost.
The first 5 s of load failed 1 query at 40,000 scans/s, and 57,132 at 160,000.

## What follows

- **At the brief's load the machines wait, so the coordination must change.** A screen takes 5.5 times its limit, and a sweep 8 times.
- **A sweep's tail is one slow replica.** Of about 200 reads, the last ends 25 ms after the 90th percentile in the median sweep. In the slowest tenth it is on a paused, delayed or slowed node, although two other replicas could answer.
  The earlier guess, that sweeps mostly wait for slow homes, was wrong.
- **A screen waits for its neighbors and for three timers.** A join task carried 9.7 rows on average, which is 6.3 ms of serial work, while the workers were 80% idle. The write left after 12.5 ms.
  The pin, the join and the write all end near 20 ms, so no one of them gains much alone.
- **Beyond the peak, threads wait for cores on machines that are still 22% idle.** No queue in Shunt shows that wait. Screens time out, and only an eighth of the missed ones are refused.
