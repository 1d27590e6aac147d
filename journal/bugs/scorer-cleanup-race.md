# A scorer process logged an exception when its worker was killed

**Found by** an independent tester (a model).

**How it showed.** `NoSuchFileException` from the thread `parent-watcher`. The process ended as it should.

**Cause.** Two service threads noticed the worker's end, and both deleted the process's directory.

**Fix.** The first deletes it and halts, under a lock.

**Test.** None: the race shows only in a log line. `ProcessSandboxTest` covers the process's end.
