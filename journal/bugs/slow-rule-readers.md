# Slow readers of the rules, or overlapping recalls, ended a coordinator (K26)

**Found by** an independent tester (a model) of the limits. With 134 slow readers of a 30 MB version, or 60 recalls across a 50 MB import, the coordinator ran out of memory.

**Cause.** A response was charged 100 bytes for each item, whatever its size, and nothing if it was already serialized. A recall reserved memory only after it had compiled its delta.

**Fix.** A response is charged its items' encoded bytes, or its serialized length, which covers searches, diffs, the history and `/metrics/cluster`. A search keeps only copies of its matches. A list is
written one item at a time, because 64 large rules made one chunk. `DeltaService` reserves before it compiles, which came with the fix of K20.

**Test.** `HttpServerTest.chargesASlowReaderForTheBytesOfItsRules`.

**Cost.** Any response of over 100 kB can get 429 while slow readers hold a sixth of the heap.
