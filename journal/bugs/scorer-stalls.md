# Hung calls stopped all scoring (K23)

**Found by** independent testers (models) of overload and of the engine, in three forms.

| Form | Cause | Fix |
| --- | --- | --- |
| After 300 rows that hang, every sound parcel got 422 until the workers restarted | Hung threads never ended, and at 256 a worker reported `BROKEN`, which can fail a row | The [process](../decisions/scorer-processes.md) is replaced at 256 such calls, or when one outlives its query by an hour. A worker that cannot take rows reports `UNAVAILABLE`, which never fails one |
| One slow row in a `synchronized` scorer stopped scoring for a minute | The throttled call held the lock, the control row waited for it, and that silence sent the row to every worker | An overdue control row makes the worker report the row as `SUSPECTED`, refuse others, and replace its process |
| A worker that hung on every row was not avoided | An overdue control row was only repeated | The same refusal |

Interrupting a call was rejected: a scorer may ignore that, or catch it and cache a wrong value. Ending the throttle instead of the process would not release a lock that is held forever.

A lock that the control row does not need would still get a waiting row blamed. A call that becomes overdue behind an older one therefore also runs in the isolated process, up to four at a time.

Another tester (a model) found two faults in this fix:

- A process was first replaced 5 s after any call was abandoned, so a call that loads a model under the throttle never finished. That timeout now needs 16 such calls, and doubles. No call is throttled during a stall.
- A scorer that throws on the made-up control row failed every isolated row without running it. The row now runs anyway.

Two leads had their causes here too. A worker stayed `not_scoring` after its scorer had recovered, because no row reached it (L21); it now repeats the control row every second.
Its log quoted the scorer's exception, and so perhaps a scan field (L11); it now has only the class and the top frame.

**Test.** `ScorerSandboxTest`, `ProcessSandboxTest`, and in `ScorersIT` the row that holds a lock and `brokenWorkersLogNoScanFieldAndRecoverWhileIdle`.

**Cost.** Coordinators avoid a worker for 100 ms after two successive calls were overdue on it, also if it was merely starved of CPU time.
