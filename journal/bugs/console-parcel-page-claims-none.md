# The console said that a blocked parcel had no record (K119, K149)

**Found by** an independent tester (a model). With the parcel's replicas down, or a pasted trailing space, the page said "None within the retention". With paused replicas it showed nothing, and blamed the coordinator.

**Cause.** The empty text ignored the gaps. The id was sent as pasted. The lookup had the default deadline of 30 s, and the browser gave up after 15 s.

**Fix.** An empty table beside a gap says "Unknown". The page searches the id both as typed and without surrounding spaces and invisible characters. The lookup has a deadline of 10 s.

**Test.** `ConsoleFaultIT`, in Chromium.

**Cost.** That test takes 10 s longer.
