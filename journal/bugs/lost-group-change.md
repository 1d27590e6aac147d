# A catalog recovery lost the start of a group's change

**Trigger.** The catalog commits a change of a group from A, B, C, D to A, B, C, E. Only two catalog replicas, a coordinator, A, B and E learn of it, and confirm a scan.
All of them stop. `shunt catalog recover` on the third replica then finds the earlier topology on most witnesses, and needs no `--force`.

**Symptom.** It was recorded as a refusal: A and B know a later epoch than the catalog's, so they stop serving until `accept-loss`. `LostGroupChangeTest` showed worse.
While A and B are down, C and D are a read quorum of the recovered group, and **a sweep omitted the confirmed scan.**

**Cause.** Each epoch waits until its predecessor is on most witnesses, but nodes act on it at once. So a recovery can lose the last epoch, although it has had effects.

| Option | Outcome |
| --- | --- |
| A returning member reports its configuration, and the leader adopts it | Not built: it ends the refusal, but not the omission before that |
| A recovery waits for enough members of each group | Not built: a write quorum of the new members can have only one old one, so it would need all |
| Nodes act only on topologies that most witnesses have recorded | Not built: every pin would have to carry a second epoch |
| Members acknowledge writes of a new epoch only once it is recorded | Not built: writes pause for each change |
| **One epoch plans the change, and the next starts it** | Chosen. No node acts on a plan. The start waits for the witnesses as any epoch does, so a recovery that loses it finds the plan, and starts the same change |

A lost completion needs nothing: the members and the write quorum are the same, and the group copies again. The test loses each of the three epochs in turn.

The cost is one more epoch for each batch of changes. A forced recovery can still lose a change, and refuses earlier sweeps for that reason.
