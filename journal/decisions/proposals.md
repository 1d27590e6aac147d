# Proposals and schedules

## Problem

In a trial of 0.3.0, one analyst's token deleted 1,999 sanctions rules in one call, and a ban at midnight needed cron with that token. The options below were compared by their failure cases, and not measured.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a proposal stores | The request, resolved at its approval. An import would then delete a ban that was added after the review | The resolved diff and its base |
| What conflicts | Any later version: a daily feed would void every schedule. Only different content: a colleague who restored a ban may rely on it | Any later change of one of its rules. An explicit `base_version` keeps its strict meaning |
| Where its state lives | Only in the log. Witnesses record the head version and the epoch, so old disks would have revived a rejected deletion, or dropped an approved ban, unnoticed. Wholly in the topology, which every node holds | The content in the log. Each change of state raises the epoch, and the topology lists the id and state of each pending proposal |
| Who activates a schedule | The state machine, which has no clock and compiles nothing. Separate code on the leader, which would repeat staging and overtaking | The leader sends itself a request, which takes the path of any rule change |
| After a recovery or restore | Merging in each of those procedures | One function compares a proposal with the topology, before every decision and on the leader's timer. A mismatch is a conflict, and so an alert |
| A backup's pages | After the versions: that would be a route to inject an approved schedule into a running catalog. In the last page, which one version can fill | Two pages before the versions, which start the restore |

## One person with two tokens

No record of who created a token separates an operator who creates tokens for two analysts from one who keeps both. Refusing the approver that the proposer created would also break a cluster with a single `admin`, which the external
contract lets turn the setting on and off. So `require_approval` binds analysts, and makes an operator's bypass visible. `require_second_operator` makes a second operator repeat the requests that would allow one, the publication of a scorer included, as that is code with the cluster's secret.
Turning it on whenever two operator tokens exist was rejected: one operator can revoke the other, and revocations must never wait.

## What failed

- The first repair looked only at pending proposals. A recovery discards an unproven last version but keeps that command's other effects, so a proposal was `applied` without a version, and no alert fired.
- The first recovery accepted a log that lacked an acknowledged approval, and only marked it. It now refuses, as for a version.
- A replacement without a base may delete a rule if another keeps its ban. A later deletion of that other rule touched none of the proposal's, so the approval removed a ban that the proposer had not seen. Such a proposal now needs its exact base.
- Checks for conflicts shared one limit with activations, and they wait behind a large import, so eight of them held back a ban that was due.
- A listing said `applied` at the commit, before the activation. A caller who then screened could still get the old verdict. It now says so only if its own pin has the version.

## Measured

Real processes on three shared cores of a busy machine, one run each, with three catalog replicas and one rule worker.

| Case | Result |
| --- | --- |
| A schedule of one rule, until a screen every 10 ms is blocked | 0.14 to 0.17 s after its time (four schedules, one of them 2 s after the leader was killed) |
| The leader is killed or paused 10 ms before that time; 20 ms after it | 1.6 s; 0.5 s. Each became one version, and no screen with a deadline of 1 s failed |
| 200,000 rules, with the command line | The approval took 6.3 s, and the diff over HTTP 0.6 s. The review with its effect on scans took 27 s, because each window sends the whole change |
| A schedule that modifies all of them, across the loss of every catalog disk and a restore | It was active 9 s after its time, as seen by a poll every 2 s |

Of 240 seeds of random faults with proposals, none broke a promise. One ended while the leader had just begun to repair a replica group, which the final check reports. After the fixes above and other changes of the engine, 330 seeds ran without a failure, that one included.

## Cost

A change of a proposal takes an epoch, and the next waits for the witnesses. They learn the topology after the leader's first request, which it repeats after 100 ms, so the catalog handles about ten changes a second (virtual clock).
