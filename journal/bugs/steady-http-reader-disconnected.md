# A slow but steady HTTP reader lost its response

**Found by** an independent tester (a model) of the limits. A caller that read 32 KiB/s was disconnected after 30 s, although the limit is 64 KiB in 30 s.

**Cause.** Only a completed write renewed the timer. Linux reports a full socket as writable once a third of its send buffer, of up to 4 MiB, is free.

**Fix.** At the timeout, `HttpConnection` asks the kernel when it last sent data, and extends the timer from then, at most 64 times for one write.
`TCP_NOTSENT_LOWAT` was rejected without a run: responses that now fit into the send buffer would hold the server's memory instead.

**Tests.** `HttpServerTest.completesAResponseForASlowButSteadyReader`, which failed before the fix, and `closesTheConnectionOfAStalledReader`. They need real time, because the kernel's clock decides. The tester's script and its control pass on real processes.

**A regression.** A second tester (a model) cut callers off, and retransmissions counted as progress: their responses held memory for 86 s. They no longer count, and it is 29 s.
Only that script shows this, because it needs a packet filter.

**Cost.** The server sees only when the caller's kernel takes data, because Netty exposes no count of acknowledged bytes, and the limit is now stated that way.
So a reader of 200 bytes/s with a tiny receive buffer keeps its share of the response memory, while one of 3 KiB/s with a large buffer was still closed. Readers of 5 to 32 KiB/s stay connected.
