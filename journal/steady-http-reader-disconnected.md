# A slow but steady HTTP reader lost its response

**Found by** an independent tester (a model) of the limits. A caller that read 32 KiB/s was disconnected after 30 s, although the limit is 64 KiB in 30 s.

**Cause.** Only a completed write renewed the timer. Linux reports a full socket as writable once a third of its send buffer, of up to 4 MiB, is free.

**Fix.** At the timeout, `HttpConnection` asks the kernel when it last sent data, and extends the timer from then, at most 64 times for one write.
`TCP_NOTSENT_LOWAT` was rejected without a run: responses that now fit into the send buffer would hold the server's memory instead.

**Tests.** `HttpServerTest.completesAResponseForASlowButSteadyReader`, which failed before the fix, and `closesTheConnectionOfAStalledReader`. They need real time, because the kernel's clock decides. The tester's script and its control pass on real processes.

**Cost.** A slow reader holds its share of the response memory for as long as the documented limit allows. The server sees what the caller's kernel takes, and a large receive buffer takes data in large steps.
