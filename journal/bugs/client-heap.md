# Results and resends filled a client's heap (K27)

**Found by** an independent tester (a model) of the clients. A gateway with 128 MiB ran out of memory on one large sweep, or on its unconfirmed scans, and then stayed up without answering.

**Causes.** The limit on responses applied to single frames, but a result comes in pages. The resend buffer had a fixed 128 MiB, counted only encoded bytes, and kept each screen's result alive.

**Fix.** The pages of unfinished results share a quarter of the heap: a result that cannot fit gets `LIMIT_EXCEEDED`, and one that fits only alone `OVERLOADED`. Resends get
another quarter, count their objects, and release the screen. `shunt gateway` exits on `OutOfMemoryError`, so that a supervisor can restart it.

A second tester (a model) found that the pages of a coordinator that paused halfway kept out those of its hedge. At the limit, a call now discards its other attempts' pages first.

**Cost.** A client with under 512 MiB buffers fewer unconfirmed scans than the former 128 MiB.

**Test.** `ClientHeapTest`.
