# A damaged model cleared banned parcels

**Found by** an independent tester (a model) of storage. One page of a model in a worker's `scorers/` was zeroed, and its scorer process was then replaced.
Up to 461 of 1,000 scans that should block were `clear`, under the same digest.

**Cause.** The copy was checked only when the worker started, but every later process reads it again.

**Fix.** Each start ends with a check of the digest, and a mismatch fails it. The check follows the constructor, so that no damage can come between the two. The worker's rows
move to others, and its restart copies the scorers again. Copying at once was rejected: the cluster file's paths may hold newer scorers by then.

**Cost.** Each start hashes the class path once more. A scorer that writes to its class path no longer starts.

**Test.** `ProcessSandboxTest.usesNoProcessThatLoadedADamagedFile`. The tester's script now gets 1,000 of 1,000 `block`.

## Damage under a running scorer

A scorer that loaded a class or resource after its constructor still saw later damage.

**Fix.** After the constructors, and before the worker checks the digest, the process records a CRC of each file. Each later lookup compares the files that had that name, so a deleted one counts too.
In a jar it checks only the entry's own CRC, unless that fails or the jar's ctime has changed. A mismatch halts the process, because a scorer could catch an exception.

**On real processes,** one worker of three had a changed class, data file or jar entry, or a deleted service file. Of 10,000 scores, 1,255, 290, 339 and 1,792 were wrong. Now none is, and no screen failed.

**Test.** `ClassPathVerifierTest`, and `ProcessSandboxTest.runningProcessHaltsAtTheLookupOfADamagedFile`.

**Cost.** In one run with 100 MB in the page cache, recording took 61 ms, and opening a resource of 1 kB took 13 instead of 10 µs.
A scorer that looks up the 100 MB in each call waits for a check every 10 s, which took up to 80 ms. Damage in between that leaves the ctime unchanged is noticed only at that check.

**Left.** A read through a URL, path, stream, mapping or native library that the scorer already has passes no code of Shunt.
`ProcessSandboxTest.runningProcessReadsNoDamagedFileThroughARetainedUrl` is the expected failure. Two designs were not built.
A URL handler would cover neither paths nor mappings, and libraries cast its connections to the JDK's classes. A copy in `/dev/shm` would need memory for each model again, which containers limit to 64 MB by default.
