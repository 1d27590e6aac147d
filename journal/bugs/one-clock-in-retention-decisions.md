# One clock could end a loss early, and former peers kept a vote

**Found by** an independent tester (a model).

**How it showed.** By reading. A node whose loss had expired raised its watermark by its own clock alone, which dropped retained scans if that was fast. The clocks of former peers also counted for good, and kept a watermark in the future after a correction.

**Cause.** `LossPolicy` did not consult `PeerClocks`, and that never removed an entry.

**Fix.** The watermark is the lower of the node's and its peers' values. Each topology removes the clocks of nodes that are no longer peers.

**Tests.** `WrongClockTest.lossThatExpiresOnAFastClock…` and `formerPeersClockDelaysNoLowering…`.

**Cost.** None.
