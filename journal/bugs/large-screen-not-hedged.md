# A large screen stayed with a paused coordinator (K131)

**Found by** an independent tester (a model).

**How it showed.** A screen of 1 MB with a deadline of 1,200 ms timed out, although another coordinator was free.

**Cause.** A full receive window counted as sending for 500 ms, and each postponement took a whole hedge delay, with one more after the transfer.

**Fix.** A transfer has stalled once it has sent no data, or received no acknowledgement, for a sixth of the call's timeout. A postponement takes at most a third of the remaining time.

**Test.** `SlowLinkTest.leavesTimeForACopyAfterAStall`.

**Cost.** A link that stops for a sixth of the timeout can get a needless copy.
