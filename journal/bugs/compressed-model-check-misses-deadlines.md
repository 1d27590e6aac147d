# The check of a compressed model made screens miss their deadline

**Found by** an independent tester (a model) of the fix in [damaged-scorer-copy.md](damaged-scorer-copy.md). A scorer looked up a deflated model of 100 MB in each call.
On an idle cluster, 4 and 12 of about 1,400 screens got 504 at 300 ms.

**Cause.** Every 10 s, the lookup inflated the whole entry inside the call, on each thread that arrived meanwhile.

**Fix.** The periodic check of a resource above 256 KiB runs on one background thread, and is queued once. An entry of at least half of its jar's size is checked by the CRC of the jar's raw bytes.
The first lookup, and one after a change of the ctime, still wait, because a scorer that loads lazily must not get a damaged model.

**Cost.** If damage to a large resource leaves the ctime unchanged, calls read it until the background check ends, not only until it is due.

**Test.** `ClassPathVerifierTest.reverifiesALargeResourceInTheBackground`. The tester's script got 200 for 1,489 of 1,489 screens, none slower than 100 ms.
