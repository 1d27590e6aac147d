# The cluster version

## Problem

Peers needed equal protocol versions, so each upgrade stopped every node and client, with no way back.

## Options

They were compared by their failure cases, and not measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How many number series | Separate ones for the wire and the cluster, or a range for each message type. A release supports exactly two versions, so they would always move together | One series. The wire version is negotiated, and the cluster version is committed |
| Who checks the members | The catalog stores each member's release. That costs a topology epoch for each restart, and a rollback just after the check still escapes it | The caller reads the status, and the catalog refuses if a member has changed since that epoch |
| What stops an older node | Its own check of the topology. A node that is cut off from the catalog never sees that topology, yet still gets tasks | Its peers: a node closes and refuses older connections before it uses the new version |

The check of the members therefore protects only availability. Safety rests on the senders. Two paths can carry newer content through a
node that has not learned the cluster version, the Raft log and a rule transfer, so their receivers check it as well.

A node exits only if a peer reports a *cluster* version that it lacks, and only while it starts. If a disjoint range of protocol versions
sufficed, one node of a wrong release could stop the others.

## Hashes

The hashes of the topology, of a backup page and of a request's header were taken over a re-serialized message. A release that lacked
one field would have reported diverged replicas or a corrupt backup. Keeping the stored bytes beside each topology would have changed every
proposer of a command. Sorting the fields by number reproduces the writer's bytes from the parsed message, and keeps all stored hashes valid.

## Check

Seven real processes went through an upgrade to a copy of 644d1e8e whose only change was the range 5 to 6, without load. A catalog replica
was rolled back and upgraded again. The finalization was refused while a node was down, and afterwards an older worker and an older
replica exited with the cause. The older command line still worked. No gated change existed yet, so none was exercised.
