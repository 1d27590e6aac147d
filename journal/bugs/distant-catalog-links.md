# A distant catalog replica received chunks of 2 KiB

**Found by** an independent tester (a model) of [the fix for slow links](slow-catalog-links.md), which caused it.

**How it showed.** With a round trip of 200 ms between the replicas, a ban waited 83 s behind a change of 1 MiB.

**Cause.** The receiver asked for the size that had taken 150 ms. It took the round trip for a lack of bandwidth, so the size fell to its minimum.

**Fix.** Each transfer starts with a chunk of 64 bytes, which measures the round trip, and the 150 ms are added to that. The same ban took 4 s, and 6 s at 350 ms. A change of 0.4 MiB at 0.25 Mbit/s still takes 27 s
(one run each, through a proxy).

Raising the target whenever a chunk of the smallest size is slow was rejected. Two followers that share a slow link then take each other's chunks for distance, and raise their targets in turn.

**Test.** `DistantLinkTest`.

**Cost.** One more round trip for each entry over 8 KiB.

## A round trip that grows during a transfer

The transfer kept its first measurement, so the rest of that log entry arrived in chunks of 2 KiB.

**Fix.** After every two chunks that miss the target, the receiver probes again. A chunk may also take 75 ms longer than the fastest of the last four probes.

A probe waits behind other followers' chunks. In a model of four followers on one link of 1 Mbit/s, trusting the last probe alone raised the longest queue from 205 to 442 ms. With the fastest of four it is 261 ms.

| Real processes, through a proxy, one run each | Before | After |
| --- | --- | --- |
| 3 MiB, while the round trip grows to 250 ms | 40.4 s | 23.7 s |
| 2 MiB, five replicas with uplinks of 4 Mbit/s | 15.0 s | 15.5 s |
| 0.4 MiB, three replicas at 0.25 Mbit/s | 25.1 s | 25.9 s |

**Tests.** `chunksStayLargeIfTheRoundTripRisesDuringATransfer` counted 1,896 chunks without the fix. `followersThatShareASlowLinkKeepItsQueueShort` guards the shared link.

**Cost.** Every third round trip of such a transfer is a probe. A distant replica still receives at most 64 KiB for each round trip.
