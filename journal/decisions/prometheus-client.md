# The Prometheus Java client

**Problem.** `PrometheusText` writes the exposition format by hand, and infers types from suffixes. A review asked for the official client instead.

**Options.** A coordinator exports the metrics of every node, which reach it as pairs of a name and a value. The client's registry cannot hold those, and the simulator runs thousands of nodes in one JVM.
So only its snapshots and its writer apply. "Format metrics with the Prometheus Java client" built that with version 1.4.3, and "Remove the Prometheus Java client" removed it.

One scrape of 805 nodes has 41,378 lines. These are CPU times in one JVM on a busy machine, in three alternating runs of 30 scrapes.

| | First scrape, ms | Median, ms | Allocated, MB |
| --- | --- | --- | --- |
| By hand | 141 to 167 | 36 to 45 | 33 |
| The client | 309 to 348 | 78 to 114 | 38 |

**Choice.** The hand-written code stays. The client takes over twice the CPU time, from a coordinator with one core that has deadlines to keep. The code was no shorter, because names still have to be parsed and buckets converted.
It also writes `le="1.0"` for `le="1"`, so a rolling upgrade would start new series, and users' queries by bound would match nothing.
