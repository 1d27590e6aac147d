# One scan ended every worker (K22)

**Found by** an independent tester (a model) of limits and overload. A scorer sized an array from a scan's weight. One screen ended 8 of 8 workers,
and each later sweep did it again. `System.exit`, and an exception whose `getMessage` throws, had the same effect.

**Cause.** Scorers shared the worker's JVM, and a lost task counted against neither its rows nor its worker, so the row went to the next one.
`ScoreRun` also called `toString` on the exception outside any guard.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Drop `ExitOnOutOfMemoryError`, and guard `toString` | It passes both reproductions, but not an exit, a native crash, or a scorer that fills the heap under the scan store |
| Bound the workers that one row may end | Hundreds of rows still end all of them, and nothing restarts a local cluster's nodes |
| A child JVM for each worker and version | Chosen, although scorer-isolation.md had rejected it for its cost. It also ends hung threads, and lets two versions load one native library |

## Design

- A call is a round trip on a Unix socket, and its reply carries the CPU time, so the scheduler's measurements stay as they were. Stand-ins stay in the worker.
  A tester (a model) found that a long `java.io.tmpdir` exceeded the limit on a socket's path, so such a worker uses `/tmp`.
- A failure of the shared process proves nothing about the rows in it. They are `SUSPECTED`, and run again in an isolated process, one at a time and directly after a row
  that was scored. Only a failure there, on two workers, counts against a row.
- A query with two suspected rows runs all its other rows in isolation, and so does one with 16 that earlier queries found. They travel as single requests:
  a task that waited for a process to start would close its worker's window for other queries.
- `Runtime.exit` logs on the calling thread before it begins. The child fails that call from the log filter, and an `OutOfMemoryError` is caught. The process
  then serves until its successor is ready. `Runtime.halt` and native crashes cost a start each.
- The child first inherited only `-Xmx`. Its old generation was then smaller than the worker's, and a tester (a model) showed that a model of 86 MiB no longer loaded on
  intake nodes. It now has the same limit on its young generation, and the scorer of `ScorersIT` holds 90 MiB.

## Measured

Ten nodes shared four processors, beside about 40 ordinary screens a second with a deadline of 500 ms. Each line is one run of one screen with `list`,
which held as many sound rows as bad ones. No worker exited.

| Bad rows | Their screen | Ordinary screens missed |
| --- | --- | --- |
| One that exits, halts, crashes natively, allocates too much, fills the heap, blocks, spins, or blocks with the scorer's lock | One row listed, within the deadline of 3 s | None |
| 300 that exit, allocate too much, or block | 300 listed, after 3.8, 12.3 and 13.9 of 15 s | None |
| 300 that spin | Timed out | None |
| 300 that halt | Timed out | 9 of 475, in the first 2.2 s |
| 300 that block with the lock | Timed out | 6 of 524, in the first 1.1 s |

A sweep over the same rows followed each. It had the same outcome, and cost no ordinary screen.

The price, with a scorer that does nothing, in sweeps of 100,000 rows, alternating:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 0.2.0, µs of the workers' CPU time for each row | 3.6 | 2.3 | 3.6 |
| Child processes | 29.3 | 31.3 | 37.1 |

Each child had an RSS of 124 MiB, including shared pages. Sending a run's rows together would save most of the time, and was not tried.

**What remains.** The first batches of one large query can crash or lock every shared process at once, and other queries then waited for one start. A [standby process](../bugs/standby-scorer-process.md) now
hides that. And a query times out if its rows need more process starts than fit in its deadline. `ScorerSandboxTest` has that as an expected failure.

**Test.** `ScorerSandboxTest` on the virtual clock, and `ScorersIT.fatalRowIsNamedAndEndsNoWorker`.
