# A damaged model cleared banned parcels

**Found by** an independent tester (a model) of storage. One page of a model in a worker's `scorers/` was zeroed, and its scorer process was then replaced.
Up to 461 of 1,000 scans that should block were `clear`, under the same digest.

**Cause.** The copy was checked only when the worker started, but every later process reads it again.

**Fix.** Each start ends with a check of the digest, and a mismatch fails it. The check follows the constructor, so that no damage can come between the two. The worker's rows
move to others, and its restart copies the scorers again. Copying at once was rejected: the cluster file's paths may hold newer scorers by then.

**Left.** A running scorer that first reads a file long after its start still sees later damage. The docs tell it to load models in its constructor.
`ProcessSandboxTest.runningProcessReadsNoDamagedFile` is the expected failure. A check of each read, or a copy of the class path in each process's memory, was not built.

**Cost.** Each start hashes the class path once more. A scorer that writes to its class path no longer starts.

**Test.** `ProcessSandboxTest.usesNoProcessThatLoadedADamagedFile`. The tester's script now gets 1,000 of 1,000 `block`.
