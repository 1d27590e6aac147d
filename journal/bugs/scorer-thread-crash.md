# A worker died of SIGSEGV on a scorer thread (K55)

**Found by** a model that reran the reproductions, once in over 100 runs. The crash was at address 0 in `SuspendableThread.run`.

**Cause.** The thread used two native references that only the JVM's thread-start event sets, and that event had not run. Why it had not is unknown, and the crash was not reproduced on a node.

**Fix.** A thread without the event runs its task, is never suspended, and releases nothing.

**Test.** `ThreadThrottleTest.threadWithoutAStartEventRunsItsTaskUnsuspended`.

**Cost.** Such a thread cannot be throttled.
