# A rollback passed although its unlisted coordinator had returned

**Found by** an independent tester (a model), on real processes with 18 coordinator loops.

**How it showed.** Both intake disks lost their last write. The catalog replica was paused during that write and crashed with them, and the writing coordinator was paused while they restarted.
After it had resumed, each of nine sweeps answered 200 without the 20 confirmed scans.

**Cause.** With over 16 loops, a start [asked only the loops that the catalog replicas list as writers](../decisions/fleet-restart.md#asking-the-coordinators). A node reports a new writer
without waiting for a reply, so that report can be lost with the commit's. It also knows a writer only by its node's id, which names the first loop.
The returned coordinator told only the catalog replica, which the nodes had already asked.
The nodes also dropped their record of the start once the listed loops had replied, although a late reply needs it.

## Fix

Every coordinator loop probes an intake node from a closed connection until the node replies (`HealthMonitor`). A restarted node now asks on each accepted connection of a coordinator with an unlisted loop (`UnlistedCoordinators`),
and repeats the query each second until the reply. It waits for none of them, and keeps the record of its start until all have replied.
The reply is [handled like that of any late coordinator](coordinator-knows-lost-commit.md). It names its loop in a new field. A reply of 0.5.0 lacks that, so it counts as evidence, but the record of the start stays.

**Failed attempt.** The first version took the id of an accepted connection for that of the loop. Its test on the virtual clock passed, and the tester's script still failed.

| Option that was not built | Why not |
| --- | --- |
| The node connects to the unlisted loops at a slow pace | By arithmetic 60,000 handshakes for 400 nodes and 150 loops, and at one a second the wrong answers last up to 150 s |
| The coordinator sends its acknowledgements unasked | It needs a confirmation, which is a new message. The node could not tell when to drop the record of its start |

**Tests.** `LostDisksTest.asksAnUnlistedWriterOnItsOwnConnection`. Its two cases with a rollback fail without the fix, and the late one also if only the record is dropped early. The other two guard against a false refusal.
`UnlistedCoordinatorsTest` has several connections with one id.

**Cost.** One query and one reply for each loop of those coordinators at each restart of an intake node, and no handshake.

**An idle writer.** A second tester (a model) cut the nodes' power without a FIN. The idle loop then reconnected only after TCP's keepalive, and sweeps were wrong for 30 s.
A coordinator's first loop, which the witnesses list, now answers for all of its loops, so the start waits for that evidence. Test: `LostDisksTest.firstLoopOfACoordinatorAnswersForAnIdleWriter`.

**Left.** Sweeps can be wrong until the returned loop's next probe reaches the nodes. A loop probes a suspect node at least once a second.
A node that still runs 0.5.0 does not ask.
