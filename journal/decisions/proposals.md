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
contract lets turn the setting on and off. So `require_approval` binds analysts, and makes an operator's bypass visible. `require_second_operator` makes a second operator repeat the requests that would allow one.
Turning it on whenever two operator tokens exist was rejected: one operator can revoke the other, and revocations must never wait.

## What failed

- The first repair looked only at pending proposals. A recovery discards an unproven last version but keeps that command's other effects, so a proposal was `applied` without a version, and no alert fired.
- The first recovery accepted a log that lacked an acknowledged approval, and only marked it. It now refuses, as for a version.
- A listing said `applied` at the commit, before the activation. A caller who then screened could still get the old verdict. It now says so only if its own pin has the version.

## Cost

A change of a proposal takes an epoch, and the next waits for the witnesses. They learn the topology after the leader's first request, which it repeats after 100 ms, so the catalog handles about ten changes a second (virtual clock).
