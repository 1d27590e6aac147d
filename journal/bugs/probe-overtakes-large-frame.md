# Sweeps of wide rows repeated their reads

**Found by** an independent tester (a model) of the limits: with no fault, sweeps of 100,000 rows of 4 KiB took from 13 s to a timeout, and their traces had "no longer has the task".

**Cause.** The transport parses a frame of over 256 KiB in the background, and a full page is that large. A probe's reply overtook the page and did not list its task,
so the read counted as lost, and another replica's list began at its first page. A probe likewise overtook a large batch on its way to a worker. Only parts allowed for this.

**Fix.** A further page of a list, a slice that lists rows, and a task of over 128 KiB count as lost only once the worker has not mentioned them for an eighth of
the remaining time, and 1 s at most. A closed connection or a silent node is handled as before.

**Measured** on real processes on four shared cores, in five sweeps: 19 tasks counted as lost before, and 1 after. The sweeps took 15 to 20 s, and then 14 to 19 s.
The tester's timeouts, on a busier machine, were not reproduced. A first page can still be overtaken, which repeats only that page; the remaining loss was not traced.

**Tests.** `LargeQueryTest.continuesAListAfterAProbeReplyOvertakesItsPage` and `keepsALargeBatchThatAProbeOvertakes`.

**Cost.** Such a task is replaced up to 1 s later if a full buffer really drops it.
