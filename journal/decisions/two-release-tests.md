# Testing and measuring two releases

## Problem

Only one build had ever been restarted under load. An upgrade differs from that in what the older release does with the newer one's
messages and files, and the older release cannot be corrected afterwards.

## What the older release lacked

0.4.0 was read against the features planned for 0.5.0, and run against a copy with protocol version 6 and a further matcher, before it was released.

| Input | Before | Now |
| --- | --- | --- |
| An unknown field of a change, token or sweep | Ignored. A token would have been stored with an expiry that nothing enforced, and a sweep under other scorers answered under the active ones | Refused |
| An unknown field of a rule | Dropped when the leader encoded the rule again | Refused |
| An unknown error code | `valueOf` threw on the client's event loop | `INTERNAL`, which promises nothing about the request |
| `rules test` on a version with another matcher | Used the command line's newest matcher | Uses the version's, or refuses |
| Unknown files and directories, in every directory of each role | Ignored | The same |

The alternative to refusing was a check of the wire version in every sender. It needs each later feature to remember that check in the client, in the
coordinator and in a forward to the leader, where one omission changes a verdict. Refusing in the receiver makes an omission a visible error.
Hints stay possible in `Request` and `ForwardedRequest`, which are not checked.

A marker of the cluster version in each data directory was considered, so that an older release exits before it opens finalized data. It was not built:
each format already has a number, and the peers stop such a node.

## The benchmark

| Option | Outcome |
| --- | --- |
| The newer release's benchmark loads the older client | Rejected. The load generator shares event loops and encoded rows with its clients, so an adapter would be what is measured |
| A load host of the older release, and a node host of the newer | Rejected. Plans, histories and reports would have to stay compatible, and a load host takes no real-time priority |
| The older release's benchmark restarts its nodes with the newer release's command lines | Chosen. Two commands cross the releases: `bench node-commands` and `cluster upgrade` |

The older checker lacks the newer matcher, so the benchmark does not finalize. `UpgradeIT` does, with the newer checker. It has no latency to measure, so
it can afford the adapter: the older client runs in a class loader of its own. It also forces a snapshot of each release before the other one starts,
because a small test never writes the 16 MiB of log that cause one.

## Measurements

Each row is one run. No run violated a promise. The first two upgraded 0.4.0, shortly before its release, to a copy whose protocol range was 5 to 6.

| Run | Phases | Missed screens | Missed sweeps |
| --- | --- | --- | --- |
| 14 nodes on four shared cores, 400 scans/s, no faults | 71, 75 and 77 s | 0 of 47,937 | 0 of 2,404 |
| `upgrade.json` in 5 racks for 380 s, on 32 cores with `cgroup` limits; 50 CPU seconds were stolen | Upgrade, 211 s | 1,024 of 847,907 | 90 of 21,081 |
| | Rollback, cut off in its fifth and last batch | 0 of 676,373 | 0 of 16,919 |
| 0.4.0 and 0.5.0: 14 nodes on four shared cores, with kills, empty disks and scorer activations | Upgrade and rollback, 83 and 84 s | 7.3% and 5.2% | 5.9% and 4.6% |

- All misses of the second run fell into seconds 5 to 21 of its first batch, and the nine later batches had none. That matches the
  stalls of code that runs for the first time, which "Link every lambda in the AOT cache, and initialize classes early" addresses. That commit is in 0.4.0, but the run was not repeated, so the cause is not confirmed.
- In the third run, most misses began when the leader of three replicas was killed while another was restarting. The guard stopped the command three times. The second upgrade did not run, because the
  benchmark used up its attempts while a killed node was starting; it now pauses between them.
- Between the two releases, with C2 and five catalog replicas, 14 nodes on four shared cores got 400 scans/s and the random faults for 330 s. No sweep of 4,978 missed. The upgrade missed 23 of 26,171 screens,
  when two rule workers paused while the third restarted. The rollback missed none of 29,279, and the first half of the second upgrade 2 of 10,935, in a coordinator's pause. No first batch missed any.
- At full size on 32 cores, in five racks, the three phases between the two releases took 215, 210 and 192 s. Of 2,707,209 queries, 3,302 failed, which includes the cold load generator's first seconds.
  A time limit ended that run while it checked the histories, so **its answers were not checked, and its misses have no phase or cause.**
- Five racks make each batch a fifth of the fleet instead of a twentieth. A batch took 41 s, so 805 nodes in 20 batches would take 14 minutes.
