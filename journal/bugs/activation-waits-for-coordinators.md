# An activation and the coordinators waited for each other

**Found by** the simulator's random faults: in seed 280003528, the catalog answered no pin after all faults had ended.

**Cause.** A restarted replica answers no pin until its newest version is active. The activation waits until most witnesses have the newest epoch.
A coordinator's witness learned epochs only from pins. Three of the six witnesses were coordinators, and most replicas restarted before they had pinned that epoch.

**Fix.** A coordinator whose refresh has been unanswered for 2 s fetches the topology that the leader announces, and gives it only to its witness. Queries still use only pinned topologies.
No message changed.

**Limit.** The witness records only a topology of its own generation, because an older pinned one would otherwise count as a conflict. That left [a deadlock after a seal](seal-deadlocks-activation.md).

**Test.** That seed in `RandomFaultRunTest`.
