# Small runs of workloads that the last check had omitted

Each ran for 30 s on four shared cores, with 4 intake nodes, 2 coordinators and `--check-decisions`, at "Send each query of a test once". The load average was up to 90, so they check answers and not speed.

| Workload | Changes | Results checked | Verdicts in the feed | Violations |
| --- | --- | --- | --- | --- |
| `overload` | 400 scans a second and a burst of 4 times that; Java clients, whose order of delivery is checked; a rule change each second; clocks that are wrong by up to 5 s for a fifth of the time; two scorer activations on 7 rule workers | 10,500 | 18,975 | 0 |
| `overload` | The same load over plain HTTP, with 3 rule workers | 7,839 | 13,916 | 0 |
| `cold-sweeps` | 300 scans a second, lags of up to 10 s, the default cache | 6,265 | 13,365 | 0 |

A first run of the first row has no result: it reached the command's timeout of 170 s during its audit. In the second run, the nodes alone took 70 s to start.
From 2 s to 12 s after the burst, 22% of the sweeps still missed with Java clients and 90% over HTTP, nearly all as refusals. That fits the known issue of sweeps on full machines, but was not traced.

Still not run: these workloads and `upgrade` at full size, the expiry of scans on real processes under a checker, 3,200 stations at full load, 1,000,000 versions, a restore of 2 GB, and the distribution of a scorer package to over six workers.
