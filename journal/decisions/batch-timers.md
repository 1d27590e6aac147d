# Separate timers for pins, batches, writes and reads

**Problem.** Two targets pull in opposite directions. On `screens-only` a screen should take 5 ms, and took 38 to 50. On the fleet at 40,000 scans/s the engine should take
450 µs for each scan, and took about 1,200. Neither cluster lacks CPU time at its coordinators, so utilization cannot tell them apart.

Three waits made up the screen's time:

1. One timer released the pin, the write and the rows after 15 ms × (1 + the workers' utilization), which is 27 ms there.
2. A replica charged a commit 4 ms times the square of its waiters, so more frequent writes would have waited up to 20 ms there instead.
3. The batch size weighed one batch's running time against the price of an exchange for all queries. At a utilization of 0.8 that gave batches of 15 ms, to score and again to join.

## The rule for the interval

These options were compared by arithmetic, with 0.6 ms for each message.

| Rule | `screens-only` | Fleet | `engine-overhead` |
| --- | --- | --- | --- |
| Wait only while CPU time is scarce | 0 | 0, at 1,700 µs for each scan | 0 until it saturates |
| Least sum of latency and CPU time, which is a square root of the rate | 2 ms | 11 to 20 ms | Under 1 ms, at over 15 µs for the messages alone |
| Messages may cost 15% of their rows' work | 2.5 ms | The limit | The limit, even when idle |
| **That, plus one core for the cluster times the square of the idle share** | 2 to 4 ms | The limit | 5 ms when idle, and the limit when busy |

The writer sends its interval with each write, and replicas pace commits by it. That replaced the pacing [by waiters and by bytes](scan-commit.md).

A sweep's first reads wait for the coordinator's next write, and leave in the same packets. Nothing on the wire changes, and a read still leaves after its pin and names its epoch, so P8's proof is the same.
