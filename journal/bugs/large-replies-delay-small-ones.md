# Large HTTP replies delayed small ones (N57, K124)

**Found by** reading, after independent testers (models) had seen late responses, and screens that missed in the first second of a feed read.

**Cause.** A large reply was encoded on its connection's I/O thread, 64 KiB in each poll. So each consumer of the feed added a chunk to every poll of the screens on that thread, and a chunk takes longest before its code is compiled.

**Fix.** Every chunk after the first is encoded on a pool of its own.

**Test.** `ReplyWriterTest.encodesOnlyTheFirstChunkOnTheConnectionsThread`.

**Cost.** Two thread wake-ups for each further chunk.

**What remains of N57.** Most late responses in the recorded runs were at a pause of their coordinator, or during packet loss. No server can answer on time then, which is why P6 leaves plain HTTP to the caller's own timeout.
The others came on saturated cores. Their records were not kept, so it is unknown how many had this cause.
