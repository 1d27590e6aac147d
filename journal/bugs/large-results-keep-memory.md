# A coordinator kept the memory of large results (N65)

**Found by** an independent tester (a model) of the limits: ten results of 644 MB left a coordinator at 4.9 GiB.

**Cause.** Result pages are direct buffers, which only a collection frees. They hardly count in the heap, so `HeapLimiter` saw no reason for one, and the C library keeps freed memory.

**Fix.** `DirectMemoryLimiter` asks for a full collection at the next periodic check if direct buffers hold over 256 MiB, and less often while they survive. The check after any such collection calls `malloc_trim`.

**Measured** with three results of 604 MB over HTTP, in one run each. The peak after a result was 2,942 MiB before and 1,671 MiB after, and 40 s later 793 and 533 MiB, from 385 at the start.
With ten results the old build reached 7,301 MiB; the new one was not run with ten. The checks are 10 s apart, so results that follow each other faster still add up.

**Test.** `DirectMemoryLimiterTest`.

**Cost.** One full collection after a large result, unless queries hold many rows.
