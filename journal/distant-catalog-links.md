# A distant catalog replica received chunks of 2 KiB

**Found by** an independent tester (a model) of [the fix for slow links](slow-catalog-links.md), which caused it.

**How it showed.** With a round trip of 200 ms between the replicas, a ban waited 83 s behind a change of 1 MiB.

**Cause.** The receiver asked for the size that had taken 150 ms. It took the round trip for a lack of bandwidth, so the size fell to its minimum.

**Fix.** Each transfer starts with a chunk of 64 bytes, which measures the round trip, and the 150 ms are added to that. The same ban took 4 s, and 6 s at 350 ms. A change of 0.4 MiB at 0.25 Mbit/s still takes 27 s
(one run each, through a proxy).

Raising the target whenever a chunk of the smallest size is slow was rejected. Two followers that share a slow link then take each other's chunks for distance, and raise their targets in turn.

**Open.** A running transfer does not notice that the round trip has grown, because a further measurement would include the other follower's chunks.

**Test.** `DistantLinkTest`, with an expected failure for the open part.

**Cost.** One more round trip for each entry over 8 KiB.
