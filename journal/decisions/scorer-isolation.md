# Isolating scorers

Scorer classes have since moved into child processes: see [scorer-processes.md](scorer-processes.md).

**Problem.** Workers of up to one core ran scorers on their event loop. One scan on which a scorer slept or spun for 10 s was
replanned onto every worker, and 95% of other screens failed. A scorer that threw on one worker of three failed a third of all screens.

## Where a scorer runs

Only the last two were built.

| Option | Outcome |
| --- | --- |
| A child JVM for each worker | It could be killed, and would contain native code and heap exhaustion. But it doubles the JVMs, and each poison row costs a JVM start and a model load on a quarter of a core |
| A thread hand-off for each row | Two wake-ups for each row, against a budget of 25 µs for a whole scan |
| Virtual threads | A spinning one keeps its carrier, and they have no CPU clock |
| A low priority for a spinning thread | Under a cgroup quota, a thread on an idle core still uses up the process's time |
| Checks inserted into the scorer's bytecode | They miss loops in the JDK, such as a backtracking regular expression |
| `StopThread` | It can leave the scorer's shared state inconsistent, and so give wrong scores |
| A thread for up to 5 ms of rows, from which a watchdog takes the rows behind an overdue call | Chosen |
| Also suspending an abandoned call for 49 of every 50 ms, through the JVM Tool Interface | Chosen. A backtracking regular expression fell from 0.91 to 1.0 cores to under 0.03. The thread still releases its locks and ends |

All runs alternated, with the first release's scheduler, on a 32-core machine that other work kept at a load of 17 to 43. The CPU figures
are therefore more reliable than the miss rates.

| `engine-overhead`, µs of cluster CPU for each scan | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Scorers on the event loop | 63 | 44 | 45 |
| Isolated | 55 | 48 | 46 |

`real-scorers` reduced to 7 workers under cgroups, with 800 scans/s, no faults, and a poison row every 3 s for 25 s:

| | Screens missed | Sweeps missed | CPU seconds |
| --- | --- | --- | --- |
| Without suspension | 14%, 8.0%, 18% | 91%, 64%, 71% | 70, 68, 71 |
| With suspension | 0.58%, 18%, 0.04% | 12%, 52%, 2.5% | 71, 48, 47 |

The first pair had over 100 s of steal time. In the second run with suspension, the misses began before the first poison row; their cause was not traced.

## When a row has failed

- A fixed timeout would fail rows that are only slow. A row runs until just before its query's deadline instead, and its quarantine
  does not apply to a query with much more time.
- "This worker scored other rows lately" is no evidence: workers that break together all did, and an idle cluster has no other rows.
  A worker therefore scores a control row *after* each failure. The same step keeps a paused or slowed worker from reporting an overdue row.
- Overdue attempts first ran one after another. On the loaded machine only 4 and 5 of 11 poison queries then got the error that names the row; the others
  timed out or were refused. Both further attempts now start at once. The gain of that change alone was not measured.
- `random-faults --seed 5000071` found a row without an owner at a81ecfe. A replaced attempt returned its score, and the owner then reported
  it as overdue. The failure was ignored as stale, but the owner had not joined the row, so the query could only time out. The row is now queued for its next stage.

## How many threads

A stage gets threads until their shares of a core add up to the worker's cores. The share is the *maximum* of CPU time over elapsed
time in recent runs. A mean would count the wait for a core as blocking, and add threads that lengthen that wait.
