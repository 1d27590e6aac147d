# A busy or cold Java client reported timeouts late (N56)

**Found by** the benchmark's checker on the fleet, and by independent testers (models).

**How it showed.** Timeouts came up to 0.56 s after their deadline (P6). On one machine, bursts of 2,000 to 50,000 screens had their last outcome 24 to 106 ms late.

**Cause.** A future expired on the thread that also does the client's handshakes, class loading, encoding and reading.

**Fix.** `DeadlineWatchdog` runs on a second thread. It fails a screen, sweep or recall that the first has not ended 20 ms after the watchdog saw its deadline pass.
One lock covers every completion, progress listener and task of `getExecutor`, so application code still never runs concurrently. That had been the reason against a second thread.

| Option | Outcome |
| --- | --- |
| All futures complete on a second thread | Not built. Each answer would wait for one more wake-up, which a starved machine delays |
| `orTimeout` for each future | Not built. It would run callbacks concurrently, and race with the timeout that names the cause |
| **A watchdog under a lock** | Chosen. It wakes at the earliest pending deadline, and not for each query |

**Tests.** `DeadlineTest.expiresCallOnTimeWhileTheClientsThreadIsBusy`, which was an expected failure, and the two after it.

**What remains.** A dependent action that blocked delayed all outcomes, until [actions got threads of their own](../decisions/blocking-actions.md). A process that gets no CPU time cannot report anything. An engine on its caller's loop has no watchdog.
That includes the benchmark's clients, which share their loops with the load generator. So the fleet's 121 late timeouts, of a load machine that lost half its CPU time, can recur.
