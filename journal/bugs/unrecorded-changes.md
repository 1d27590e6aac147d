# Acknowledged changes that no other node had recorded

**Found by** a developer (a model), from the limits of [the check of a single replica](single-replica-old-disk.md) and of [the survey](late-survivors.md). Each case was then shown on real processes, with five
nodes outside the catalog. Three of them were down during the change, and were the only ones to start afterwards.

| Change | Fault | Effect |
| --- | --- | --- |
| A ban, with one catalog replica | Its disk is rolled back | The version before the acknowledged ban was served |
| A revocation, with three replicas | Every catalog disk is lost | The revoked token got 200 |
| A ban, with three replicas | Old disks start with `--trust-catalog-disk` | The next change got the ban's number |

**Cause.** A commit that every replica acknowledges waits for no witness. A start or a survey that hears most witnesses can therefore miss all that know of it. A single replica even gave up on that
majority after 5 s.

**Fix.**

1. `WitnessBarrier` holds a revocation's response until most other nodes have stored its epoch. The revocation itself applies at once.
2. With one replica it holds every response, and each activation, so that no query uses a version that could be forgotten. That replica's start needs a majority too. It answers no pin until its newest
   version is active, because the activation may be the one entry that it lost.
3. The override skips 1,000 numbers if any node is silent, not only if most are. It lifts the barrier until most nodes answer, so that dead machines can be replaced.

| Option | Outcome |
| --- | --- |
| Hold every change of every catalog | Rejected. Several replicas already survive a minority of bad disks, and would stop when most workers do |
| Record a change on its coordinator only | Rejected. A start would then need every node |
| Count the member that a change adds | Rejected. It starts after the response, so a small cluster with one node down could not grow |
| Skip numbers at every override | Rejected. If all nodes answer and none knows more, they were all rolled back, and the replicas would have started without the override too |

**Limit.** If the catalog's disks and those of every node that recorded a change are rolled back together, the nodes are in a state that they had before the change. Nothing can tell the two apart.

**Tests.** `UnrecordedChangeTest`, and `TrustedDiskTest.numberThatOnlyASilentMinorityRecordedIsNotUsedAgain`.

**Cost.** While most other nodes are down, a revocation ends in `OUTCOME_UNKNOWN` although it applies. A single replica then activates no change, and after a restart it serves nothing without the
override. A revocation, and a single replica's change of members or tokens, waits for the nodes to fetch the topology. One field in the wire protocol.
