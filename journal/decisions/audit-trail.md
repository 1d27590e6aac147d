# The audit trail, and tokens that expire

## Problem

0.3.0 recorded the author of a rule version, and nothing about tokens, scorers, members or settings. The options were compared by their failure cases, and not measured.

## The trail

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who creates an event | The code of each request. Five parts of the leader change the topology without a request, and each new command could forget it | The state machine, from the difference between two topologies. An unlisted field is recorded under its name. A command supplies only the actor and the time |
| Rule changes | A second record for each. It would miss all earlier versions, and a busy feed would push out the token events | Pages merge the history in. Each other event stores the version that it follows |
| When it is full | Refusing changes, which would block a revocation | The oldest events are dropped, and `complete_since` says so |
| Before the finalization | Recording at once. A rolled-back replica would drop the events from its snapshot, and the replicas would differ | Nothing is recorded |

Replicas of two releases may word one event differently. The trail is in no hash, so that stops none of them.

## Expiry

| Option | Outcome |
| --- | --- |
| The leader revokes the token at its time | One clock decides, but one step of that clock revokes every belt's token for ever |
| **Each coordinator checks its own clock** | Chosen. A wrong clock costs only that coordinator, and only while it is wrong |

Release 0.4.0 would store an unknown field of a token and ignore it. So the request has a kind of its own, which that release refuses, and the cluster version keeps its nodes out afterwards.
