# `decisions follow` saved its cursor ahead of its output (K118)

**Found by** an independent tester (a model). After a power loss, the cursor file was durable and the records before it were not.

**Cause.** The command flushed standard output, but synced only the cursor file.

**Fix.** It syncs standard output before each save, if that is a regular file.

**Test.** `StreamSinkTest`.

**Cost.** One more sync for each page with `--cursor-file`.
