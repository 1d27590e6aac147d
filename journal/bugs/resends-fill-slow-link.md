# Copies of a large write filled a slow link without end

**Found by** an independent tester (a model) of the clients. A gateway on a link of 2 Mbit/s had one screen of 4 MB during a storage outage. Afterwards it kept resending
the stored scans, and every screen got 504 for the 10 minutes observed. A Java `store` of that size made 25 attempts and timed out, with no fault.

**Cause.** `StoreCall` assumed 2 MB/s, and queued a copy every 4 to 8 s, or faster near a deadline. It remembers four attempts, so each confirmation came for a forgotten one.

**Fix.** Each unanswered copy doubles an extra wait, from the estimated transfer time to 32 times that, and at most 60 s. An answer to the newest copy ends the wait.
No copy follows an unanswered one while the send buffers of all coordinators are full.

**Tests.** Two cases of `SlowLinkTest` failed before the fix. The simulated network has no send buffer, so only the tester's scripts cover that condition.
Both pass, as do their controls: the gateway answered again after 18 s, and the store took 31 s with one resend.

**Cost.** A large write leaves its second silent coordinator later, by 2 s for 4 MB. For one scan, the extra wait stays within a few milliseconds.

**The first copies** were still sent, because the client could not tell a slow link from a paused coordinator. The kernel can: on a slow link it keeps sending data, and a paused
receiver closes its window. A large request is now not repeated while its frame is in the send buffer and `TCP_INFO` shows data sent within 500 ms. `TCP_NOTSENT_LOWAT` keeps the frame in that buffer.

**Small requests** waited behind the frame (N53). A client now sends frames of over 256 KiB on a second connection, which it opens at the first, and TCP shares the link between the two.
Splitting frames was the other option: it needs a new wire format and a gate, and the parts would still queue in one socket. The two connections close together, so the client's failover is unchanged.
With a gateway, 4 MB and a link of 4 Mbit/s whose queue holds 20 packets, 20 of 31 small screens with deadlines of 300 ms timed out before, and 7 of 40 after, on busy cores.
Those probably lost a packet in the queue that the large request fills. The first large request costs a handshake. One that is sent before the first connection is established still uses that. `NettyNetworkTest.clientSendsALargeRequestOnASecondConnectionThatClosesWithTheFirst` shows it.

A second tester (a model) paused two of four replicas under screens of 7 kB that used 29% of a link. Each is resent on its own timer, so the resends filled the link, and two thirds of the screens failed.
That predates this fix. Probing with one write for each station would avoid it, and was not tried. `StoreTest` has the expected failure.
