# A cancellation overtook its screen (K48)

**Found by** an independent tester (a model) of the clients. A cancelled screen of 5,000 scans kept every worker busy.

**Cause.** A large frame is parsed in the background, so its cancellation can arrive first, and was forgotten.

**Fix.** Each loop remembers the last 4,096 cancellations of clients that found no query. Delivering frames in order was rejected, because pings would wait behind large ones.

**Test.** `ScreenTest.startsNoScreenThatItsCancellationOvertook`.

**The same mistake in parts.** The request for a part of a large preview is a large frame too. On a busy machine, each abandoned copy of a part kept its
delta of 229 MiB, until the preview's later windows got `OVERLOADED`. A loop now remembers the cancellations of roots too, in a set of their own.
`PartTest.startsNoPartThatItsCancellationOvertook` shows it.

Abandoned copies still accumulated after that fix, for [a second cause](lost-parts.md).
