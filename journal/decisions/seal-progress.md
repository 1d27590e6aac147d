# Finishing a change of the replicas

## The problem

Two deadlocks around seals were patched before 0.5.0. Two more simulator seeds and seven scripts on real processes showed further ones. The models checked only safety, and none had pins, activation and witnesses together.

## The model

`models/seal-progress.pml` has all three, with four crashes and one lost disk. Every step of the protocol only adds to the state, so the check is an assertion at the end of each run, and needs no fairness.
It passes for an addition (4,347,222 states) and a removal (261,125). Each of the four missing steps of 0.5.0 is a variant that fails. The model takes Raft and the rejoin for atomic steps, and has one seal.

The rule behind all four: whatever a step waits for must have a source that does not depend on that step.

| Needed | Only source in 0.5.0 | Added |
| --- | --- | --- |
| The topology, for a coordinator's witness | A pin, which needs the activation | The leader's announcement |
| The replicas, for a coordinator | Those that it knows | The same announcement |
| The commit of a stored seal | The old log, which the witnesses refuse, or a replica that has left it | The witnesses' refusal |
| The seed | A leader of the new log, which needs the seed | The removed replica |

## Options

None of the rejected ones was built, so they have no numbers.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A seal with one copy among the next replicas | Committing it on a majority of both sets. Any later leader commits it indirectly, so every quorum gate would have to know of it | A transfer of the seed, which also serves a lagging replica |
| Pins while an added replica catches up | Pinning with the old majority. Its two of three can miss a majority two seals later | The added replica answers at once |
| How it knows that it has forgotten no write-back | A peer's word that it is not a member yet: that peer may lag. A notice before the seal: it can reach a restarted process late | It reports a random process id, and the seal's generation id repeats it. `pin-seal.pml` fails with `ANY_PROCESS` |
| Checking the next replicas | A round trip inside the request. It closes a window of 2 s, but a replica can fail just after any check, and the evaluator would need another wait | Continuous checks |

## Wrong guesses

- The random sequences of `SealProgressTest` first stalled in 18 of 150 seeds, with no seed on any replica. The scripted log had answered a read before it had loaded its snapshot, which the real one does not.
- Both simulator seeds passed on the main branch, but other changes had shifted their random draws. They were therefore also run on 0.5.0 with only the catalog's fixes: both fail before the four steps, and pass with them.
